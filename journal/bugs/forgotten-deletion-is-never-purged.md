# Deleted events stay on the disks if a quota's floor passes the deletion before its purge

**Open.** Rank 182: Deleted events stay on the disks if a quota's floor passes the deletion before its purge.

**How it showed.** An independent test of storage showed it on real nodes, with [this script](../../test/open/testdata/storage/forgotten-deletion-is-never-purged.py).

**Cause.** The shard forgets the deletion with the floor.

**Test.** `make test-open BUGS=forgotten-deletion-is-never-purged` expects the script to fail.
