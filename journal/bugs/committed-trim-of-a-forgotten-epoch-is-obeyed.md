# A trim in the checkpoint of a forgotten epoch is called unsure, and still obeyed

**Open.** Rank 176: If `recover` uses a map that is older than a survivor's checkpoint, a committed trim or deletion in that checkpoint keeps its effect, though its record is unsure, as is any summary written just before it. Read that with `--include-unsure`.

**How it shows.** Found in the search for more of [another bug's kind](checkpointed-records-called-unsure.md). A survivor hears of an epoch only from a peer, saves a checkpoint in it, and restarts. All of that epoch is then unsure, but the state goes on from the checkpoint. A checkpoint has only committed records, so nothing is removed on a guess. But an unsure trim is said to remove nothing, and D2 fails.

**What could be done.** No fix has been tried. The answer to a seal could carry the checkpoint's index of epochs, which has their true ends, so that the close makes all below the checkpoint sure. That changes a peer message, a map command and the model. To undo the trim instead would be wrong: the state may lack the trim that it replaced, and the events may have been purged.

**Test.** `TestATrimInACheckpointOfAForgottenEpochIsEitherSureOrVoid` is expected to fail.
