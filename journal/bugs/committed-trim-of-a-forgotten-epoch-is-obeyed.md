# A trim in the checkpoint of a forgotten epoch was called unsure, and still obeyed

**Found by** the search for more of [another bug's kind](checkpointed-records-called-unsure.md).

**How it showed.** A survivor heard of an epoch only from a peer, saved a checkpoint in it, and restarted. After `recover` all of that epoch was unsure, but the state went on from the checkpoint, trims included.

**Cause.** A close could call records sure only in the epoch that it ended.

**Fix.** The answer to a seal carries the checkpoint's epochs, with their true ends. The close adds those to the map as sure, and only what follows the checkpoint is unsure. To undo the trim instead would be wrong: its events may have been purged.

**Test.** `TestATrimInACheckpointOfAForgottenEpochIsEitherSureOrVoid` and `TestACheckpointMakesForgottenEpochsSure`.

**Cost.** A field in that answer and in the close. A checkpoint that has itself skipped a forgotten loss is not used so.
