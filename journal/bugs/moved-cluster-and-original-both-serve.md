# If a cluster is moved by copying its directories and the old machines start again, both serve, give one position to two events, and have a clean status

**Open.** Rank 102: If a cluster is moved by copying its directories and the old machines start again, both serve, give one position to two events, and have a clean status. Keep the old machines off.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/moved-cluster-and-original-both-serve.py).

**Cause.** A moved cluster stops calling its old addresses (`epochstore/move.go`).

**Test.** `make test-open BUGS=moved-cluster-and-original-both-serve` expects the script to fail.
