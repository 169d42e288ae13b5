# A full node never purged a deleted stream, so it stayed full

**Fixed.** A node that has no room for a checkpoint takes a peer's trims without saving it.

**Found by** an independent test of removal.

**How it showed.** A runaway stream filled a disk, and was deleted. The other disks were empty within 20 s. The full one kept every event, and stayed out of its shards.

**Cause.** A full node is no replica, so it learns of trims only from a checkpoint. It read them only from its own, and copied none while its disk was low.

**Elsewhere.** A former stand-in releases its copy only once every home is whole, so beside a full home it kept the events too. It now takes the trims in the same way. And a copied checkpoint's forgotten floors were left out, so a home that was no replica kept deleted events in the pack that a floor divides.

**Cost.** Such a node fetches one checkpoint for each batch of purges in a shard.

**Tests.** `TestAFullHomePurgesADeletedStream` and `TestAFormerStandInPurgesADeletedStreamBesideAFullHome`.
