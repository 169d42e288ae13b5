# With three zones, a new node got almost no shards

**Found by** an independent study of the longest waits.

**How it showed.** A seventh node joined six in three zones, and became a home of 2 of 256 shards, where its share was 85. A fourth node beside three got one.

**Cause.** For each shard, the placement tried to move only the most loaded of its homes. After a move or two that was always in another zone, where no node was less loaded.

**Fix.** It tries each home, the worst first (`shardmap/placement.go`). Every node replays the epoch store's log for itself, so this begins with cluster version 5. A cluster that is uneven already evens out at its next change of members.

**Cost.** A new node now copies its share of the history, as it always should have.

**Tests.** `TestANewNodeGetsItsShareOfItsZonesShards`, `TestANewNodeOfALargeClusterGetsItsShareOfItsZonesCopysets` and `TestAnOlderClusterPlacesANewNodeAsItsReleaseDid`.
