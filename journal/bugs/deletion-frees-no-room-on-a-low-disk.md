# On nearly full disks, deleted events are never purged, and appends stay refused

**Open.** Rank 183: On nearly full disks, deleted events are never purged, and appends stay refused. Free some space.

**How it showed.** An independent test of storage showed it on real nodes, with [this script](../../test/open/testdata/storage/deletion-frees-no-room-on-a-low-disk.py).

**Cause.** A purge waits for room in which to write the packs again.

**Test.** `make test-open BUGS=deletion-frees-no-room-on-a-low-disk` expects the script to fail.
