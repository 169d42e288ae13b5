# A write that began just after a rebuild ended as unknown

**How it showed.** `TestTheLastNodeGoesOnOnceTheLossIsAccepted` failed on a busy machine. An append that began after `accept-loss --yes` had returned was told that the shard no longer remembered it.

**Cause.** The shards' epochs end some time after the rebuild, 3 s in that run. A writer that had outlived its followers went on numbering writes meanwhile, in an epoch that could only end on a guess. That made them unsure, and the shard forgets its producers at a loss. So the answer was true, but needless.

**Fix.** A writer numbers no client's write in an abandoned epoch that no replica has lately confirmed. It says to try again, which leaves no doubt, and the next epoch stores the write.

**Test.** `TestAWriteThatBeginsAsSoonAsTheStoreIsRebuiltIsStored`. It failed on all of ten seeds before the fix, and passes on twenty.

**Cost.** None was found: such a write was not acknowledged before either. One that a writer numbers before it has the rebuilt map is still unsure, and ends as unknown.
