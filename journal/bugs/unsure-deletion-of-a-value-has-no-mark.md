# An unsure deletion of a value has no mark

**Open.** Rank 162: After a confirmed recovery, a key whose deletion may never have been committed is absent, with no mark. Check for missing keys before you confirm.

**How it shows.** A review of [doubts](../doubt-after-a-loss.md) found it. A deposed writer numbers a deletion, and is the only survivor. `confirm-recovery` does not list the key.

**What could be done.** Leave such a deletion out, as for a stream, and mark the value. That has not been tried.

**Test.** `TestARefusedDeletionNeverPassesForASureOne` is expected to fail.
