# After `accept-loss`, new snapshots displaced the last that had the lost state

**Found by** an independent test of the archive.

**How it showed.** In a story, all three checkpoints of a shard were damaged. A minute after the loss was accepted, no object in the bucket had its value.

**Cause.** The shard went on without its state in the same era, which keeps only its newest snapshots. To keep the old one is not enough, since only an era can be saved or discarded.

**Fix.** A shard's fork ends the era. The old one is then another history, as after a `recover`. The model already lets an era begin at any time.

**Test.** `TestAnAcceptedLossKeepsTheSnapshotOfTheLostState`.

**Cost.** Such a loss holds the archive until a claim and a discard. It changes what a command of the map does, so it needs cluster version 3.
