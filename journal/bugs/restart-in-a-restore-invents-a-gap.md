# A restart of all nodes during a restore gave groups and cursors a false gap

**Found by** an independent test of the operator's tools.

**How it showed.** All nodes restarted while a restore marked its backup's losses. The restore succeeded, and a group that began after those losses counted a gap.

**Cause.** The leap took the pending loss further than the restore had asked, and the restore put its places at the end that it had asked for, inside the loss. If the leap came first, the loss could never be made, and the restore tried until it failed.

**Fix.** The node answers with where the loss really ends, or says that the shard has passed it. The restore then asks again from the new end.

**Cost.** None.

**Tests.** `TestARestoreLearnsWhereALeapHasTakenItsLoss` and `TestARestoreLearnsThatALeapHasOvertakenItsLoss`.
