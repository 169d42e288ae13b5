# After a restart of all nodes, a shard that stayed down hid that a namespace was full

**Found by** the fix of [the common case](restarts-let-a-quota-be-passed.md).

**How it showed.** A shard stayed down for 10 s after every node had restarted. A namespace whose bytes were mostly there could reach almost twice its quota.

**Cause.** No count was saved, so that shard counted for its even part of the quota.

**Fix.** The map notes the total of a namespace that refuses, whenever that has changed by a sixteenth of the quota (`shardmap/fills.go`). A writer that has waited in vain for a whole total goes by that note, and a sixteenth more.

**Cost.** A small Raft entry for each sixteenth. While such a shard is down, a namespace may be refused up to an eighth early. It needs a finished upgrade.

**Tests.** `TestAFullNamespaceTakesNoMoreThoughItsShardStaysDownAfterARestart` stored 51 more events, and now stores none. It now waits a second before the crash. [Without that wait it still fails](down-shard-hides-the-last-second-from-a-quota.md). `TestAHalfFullNamespaceHasRoomThoughItsShardStaysDownAfterARestart` guards the other side.
