# A token that may read a lock with a long queue can exhaust a node's memory with watches of it

**Open.** Rank 186: A token that may read a lock with a long queue can exhaust a node's memory with watches of it.

**How it showed.** An independent test of gRPC and HTTP under stress showed it on real nodes, with [this script](../../test/open/testdata/stress/lock-watchers-exhaust-memory.py).

**Cause.** Each watch keeps its own copy of the queue, uncharged.

**Test.** `make test-open BUGS=lock-watchers-exhaust-memory` expects the script to fail.
