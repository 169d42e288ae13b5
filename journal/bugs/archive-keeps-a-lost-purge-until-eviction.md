# The archive gets back what a lost history purged only at eviction

**Open.** Rank 190: After a `recover` that gave up a trim, a deletion or a retention which had already purged the archive, the disks have those events but the archive lacks them until `--local` is about to evict them, and for good without `--local`. A restore from the archive would lack them. Take a backup after a recovery.

**Found by** an independent test of recovery, as a part of [a loss at eviction](eviction-drops-events-that-the-archive-lacks.md).

**Cause.** The recovered map adopts the thinned packs, and only an eviction compares them with the disks.

**What was weighed.** The same check could run right after a recovery. Nothing records how far it has come, so each restart would download all of the archive from before the loss again. That needs a mark in the map, and was not tried.
