# When many links failed, two replicas that could talk stayed down, though some way to the epoch store was left

**How it showed.** `make sim-cuts` left a shard down in 16 of the 4,096 patterns on four nodes, and in 2 of 40 on nine, after the other fixes for broken links.

**Cause.** There were three.

- A close got out over a link that had just become one-way. The writer that it named could not ask for the new map.
- A close went through one relay at most, and only a near one.
- A relay that took this node for far needed 5 s to say that it no longer heard it. Meanwhile a writer sealed a working shard to replace a follower, and could not close it.

**Fix.** Each node sends its map every 2 s to a writer that has long been silent. Heartbeats say how many links the sender is from the leader, and a node that has been without the store
for 2 s sends its closes to the nearest, for shards whose appends are waiting (`epochstore/detour.go`). A relay counts only while it echoes this node's heartbeats.

**Tests.** `TestAWriterIsToldOfAnEpochThatItCannotAskFor`, `TestAShardFailsOverThroughSeveralRelays`, `TestAWriterSealsNothingOnTheWordOfARelayThatNoLongerHearsIt` and `make sim-cuts`.

**Cost.** Envelopes, heartbeats and proposals have new fields. While a node that is silent keeps a shard, every other sends it the map every 2 s.
