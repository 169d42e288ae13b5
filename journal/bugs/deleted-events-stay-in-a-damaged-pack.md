# Deleted events stay on a disk for good if their pack once had a bad block

**Open.** Rank 181: Deleted events stay on a disk for good if their pack once had a bad block.

**How it showed.** An independent test of storage showed it on real nodes, with [this script](../../test/open/testdata/storage/deleted-events-stay-in-a-damaged-pack.py).

**Cause.** The block that was given up is never written again.

**Test.** `make test-open BUGS=deleted-events-stay-in-a-damaged-pack` expects the script to fail.
