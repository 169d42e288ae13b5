# A watch by prefix missed changes after its first event, in silence

**How it showed.** An independent test of the clients awaited the first event of a watch of values or services by prefix, made 20 changes and restarted the node. Only 2 to 4 arrived, and no resync.

**Cause.** The first event is one shard's snapshot, and its cursor has no place in the others. A watch that resumed there took new snapshots of those, and called them snapshots. So did a gateway's watch that began without a slow shard. That held for Go, gRPC and HTTP too. Only `tideline watch` said resync.

**Fix.** The Go client, which also serves the gateway, gives as a resync any snapshot that it gets after the reader's first event. To deliver the changes themselves would take a snapshot at a past offset, which no node has.

**Cost.** A program that took only `SNAPSHOT` for a shard's state must take `RESYNC` too, as the docs have always asked.

**Tests.** `TestAPrefixWatchResumedMidSnapshotMissesNothing`, `TestAShardThatBeginsAfterAWatchsFirstEventSaysResync`.
