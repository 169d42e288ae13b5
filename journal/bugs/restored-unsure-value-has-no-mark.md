# A restored value loses its mark as unsure

**Open.** Rank 163: After `restore --unsure keep`, or a restore and `confirm-recovery`, a value whose put may have been refused has no mark. Check those that `backup` and `restore` name.

**Found by** an independent test of backups and restores. [The rest of its find](restore-serves-unsure-values-as-sure.md) is fixed.

**Cause.** A value is unsure by the offset of its record, and a restore puts it anew.

**What was weighed.** Nothing was built. The mark would have to be in the value's record and in checkpoints.

**Test.** `TestAKeptUnsureValueKeepsItsMark` is expected to fail.
