# A watch over gRPC or HTTP could lose its pulse while its node heard from its shards

**How it showed.** By reading. Promise 32 says that 5 s of silence means that the node hears from none of a watch's shards, and api.md had gained an excuse.

**Cause.** [An earlier fix](callers-stay-where-they-cannot-be-served.md) withholds a stale `PROGRESS` at a node that is cut off. It also did so at a node that was only slow, and for a prefix on the smaller side of a split, though some shards worked there.

**Fix.** A stale `PROGRESS` is withheld only if all the watched shards are beyond the node's reach (`gateway/cutoff.go`). The excuse is gone.

**Test.** `TestAStaleWatchLosesItsPulseOnlyIfAllItsShardsAreBeyondReach`.

**Cost.** A stale watcher stays at a slow node. A prefix watcher stays on the smaller side of a split while any shard works there, as it does on the larger, and its staleness grows.
