# `backup --data` obeyed a trim that was never committed

**Found by** an independent test of backups and restores.

**How it showed.** A writer was cut off with a trim under way. It rejoined two epochs later, and died before it had saved the map. A backup of its disk left out an acknowledged event, without a word.

**Cause.** The old map didn't say where the trim's epoch had ended. A later epoch's commit note was taken for proof of every lower offset, though another record had been committed at the trim's.

**Fix.** A note counts only if no record of an earlier epoch is still unsure.

**Test.** `TestACommitNoteVouchesOnlyForItsOwnEpoch`.

**Cost.** With a map that is epochs behind the disk, more events are unsure, and more trims are left out and listed.
