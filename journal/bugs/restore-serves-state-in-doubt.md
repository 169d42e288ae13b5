# A restore serves as sure the state that a loss had put in doubt

**Open.** Rank 142: A backup from after a loss has no mark on values, fences and groups that may have gone back, so a restore serves them as sure. Put them right before the backup.

**How it shows.** A reading of [the rule for such state](../doubt-after-a-loss.md) found it. The backup warns of the loss, and readers of events meet it, but a look-up in the restored cluster doesn't.

**Cause.** The doubt is in the map, which no backup has.

**What could be done.** Note it in the backup, and have the restore put those shards in doubt. To refuse the backup would risk the data just when it is most wanted. Neither was tried.

**Test.** `TestARestoreDoesNotPassStateInDoubtForSure` is expected to fail.
