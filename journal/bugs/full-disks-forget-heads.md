# While all of a shard's disks are full, it forgets the heads of streams with no event left, so a finished stream can begin again

**Open.** Rank 112: While all of a shard's disks are full, it forgets the heads of streams with no event left, so a finished stream can begin again.

**How it showed.** An independent test of storage showed it on real nodes, with [this script](../../test/open/testdata/storage/full-disks-forget-heads.py).

**Cause.** A node that is short of room asks for them to be forgotten.

**Test.** `make test-open BUGS=full-disks-forget-heads` expects the script to fail.
