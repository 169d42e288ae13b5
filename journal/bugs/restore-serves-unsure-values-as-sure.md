# A restore served as sure a value that was never committed

**Found by** an independent test of backups and restores.

**How it showed.** A writer that was cut off had numbered the loser of a compare-and-set. A backup of its directory took that value with no warning, and the restored cluster served it. A backup after a confirmed recovery also lost a value's mark.

**Cause.** A backup could mark only events and trims as unsure.

**Fix.** Its end names each value, fence and group whose last change is unsure, and both commands print those. Unless the restore has `--unsure keep`, the new cluster's state is in doubt: none is served until `confirm-recovery`.

The change itself is kept even under `--unsure drop`, since most such changes were acknowledged, and a recovered cluster has no earlier value. It [keeps its mark](restored-unsure-value-has-no-mark.md).

**Cost.** After a restore from a lone directory that had recent puts, values wait for the operator.

**Tests.** `TestAValueThatMayNeverHaveBeenCommittedIsNamed`, `TestAnUnsureValueIsServedOnlyIfTheOperatorSaysSo` and `TestARestoreDoesNotPassAnUnsureValueForSure`.
