# A restored value lost its mark as unsure

**Found by** an independent test of backups and restores, with [another bug](restore-serves-unsure-values-as-sure.md).

**How it showed.** After `restore --unsure keep`, or a restore and `confirm-recovery`, a value whose put may have been refused had no mark.

**Cause.** A value is unsure by the offset of its record, and a restore puts it anew.

**Fix.** The restore puts those values last, and the map keeps that range of offsets for each shard. So records and checkpoints are as they were. A backup gets the unsure offsets with its cut, and so also names those values if the cluster is in doubt, or has had no recovery of its own.

**Test.** `TestAKeptUnsureValueKeepsItsMark`.

**Cost.** One range for each shard in the map. A backup's list has only names, so a value is also marked if a fence or a group of its name was unsure.
