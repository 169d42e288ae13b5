# After `accept-loss`, new snapshots displace the last that had the lost state

**Open.** Rank 134: After `accept-loss` of a shard's checkpoint, the archive drops its copy of those values, fences and groups too, unless a `recover` came first. Run `backup --from-archive` before you accept.

**How it shows.** An independent test of the archive foresaw it, and a story shows it. The shard goes on without its state in the same era, which keeps only its newest snapshots.

**Why it stays.** Keeping the old snapshot is not enough, since only an era can be saved or discarded. The loss would have to begin an era, which changes a command of the map. That has not been tried.

**Test.** `TestAnAcceptedLossKeepsTheSnapshotOfTheLostState` is expected to fail.
