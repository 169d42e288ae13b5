# After a restart of all nodes, a shard that stays down can hide that a namespace is full

**Open.** Rank 348: If a shard stays down or uncounted for 10 s after every node has restarted, a namespace whose bytes are mostly there can reach almost twice its quota. Leave room.

**Found by** the fix of [the common case](restarts-let-a-quota-be-passed.md).

**Cause.** No count is saved, so nobody knows what that shard holds. It counts for its even part of the quota. Further restarts add nothing.

**What could be done.** Save a coarse total in the map. To refuse all appends instead would let one shard stop an almost empty namespace in every other.

**Test.** `TestAFullNamespaceTakesNoMoreThoughItsShardStaysDownAfterARestart` is expected to fail.
