# A disk that is put back without its identity files gives up its checkpoints, which may be the last copies

**Open.** Rank 113: A disk that is put back without its identity files gives up its checkpoints, which may be the last copies.

**How it showed.** An independent test of the operator's tools showed it on real nodes, with [this script](../../test/open/testdata/operations/disk-put-back-loses-its-checkpoints.py).

**Cause.** A node without an identity drops them.

**Test.** `make test-open BUGS=disk-put-back-loses-its-checkpoints` expects the script to fail.
