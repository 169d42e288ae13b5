# A live holder that is cut off with a node for one TTL loses its lock

**Open.** Rank 208: A live holder that is cut off with a node for one TTL loses its lock.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/holder-cut-off-with-a-node-loses-its-lock.py).

**Cause.** The rest can't tell it from a dead holder, whose lock must pass within its TTL and 3 s.

**Test.** `make test-open BUGS=holder-cut-off-with-a-node-loses-its-lock` expects the script to fail.
