# A restore served state that a loss had put in doubt

**How it showed.** The author of [the rule for such state](../doubt-after-a-loss.md) found it by reading. A value that was lost was said to be absent in the restored cluster.

**Cause.** The doubt is in the map, which no backup has.

**Fix.** Every kind of backup notes it, and the restore's end puts all shards in doubt until `confirm-recovery`. To refuse the backup would risk the data just when it is most wanted.

**Cost.** Until then not even a value that is written again is served. A node that is behind refuses only once it has the map with the end of the restore.

**Test.** `TestARestoreDoesNotPassStateInDoubtForSure`.
