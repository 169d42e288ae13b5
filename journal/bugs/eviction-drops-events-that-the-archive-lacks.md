# Eviction drops events of which the archive has only stubs

**Open.** Rank 105: After a `recover` that gave up a trim, a deletion or a retention, `--local` takes those events off the disks though the archive lacks them. Run without `--local` after a recovery, until retention has passed it.

**Found by** an independent test of recovery. 48 acknowledged events were read back after the recovery, and none once `--local` had passed. Status was clean.

**Cause.** The history that was given up had purged the archive, and the recovered map adopted the thinned packs. Or a disk that was put back uploaded its own stubs before its refill. Eviction checks that the packs can be read, and not that they have what the disks have.
