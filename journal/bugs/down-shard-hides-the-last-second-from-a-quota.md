# A shard that stays down hides the last second's appends from a quota

**Open.** Rank 348: If a shard stays down after every node has crashed, a quota doesn't count what that shard took in the last second, and can be passed by that much. Leave room.

**Found by** an independent review of the tests that [the fix of the common case](down-shard-hides-a-full-quota.md) had changed.

**Cause.** The map's note follows the writers' reports. In the story a quota of 200 events fills within a second, and 39 more are stored. That is within the documented margin of about two seconds' appends.

**What was weighed.** Nothing was built. Appends would have to wait for the note, or one shard would stop an almost empty namespace in every other.

**Test.** `TestANamespaceThatFilledJustBeforeARestartTakesNoMoreThoughItsShardStaysDown` is expected to fail.
