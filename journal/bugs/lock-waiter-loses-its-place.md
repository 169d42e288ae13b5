# Over gRPC and HTTP, a waiter with a short TTL loses its place if its repeated `Lock` leaves out `ttl_ms`

**Open.** Rank 202: Over gRPC and HTTP, a waiter with a short TTL loses its place if its repeated `Lock` leaves out `ttl_ms`.

**How it showed.** An independent test of groups and commands showed it on real nodes, with [this script](../../test/open/testdata/groups/lock-waiter-loses-its-place.py).

**Cause.** The call waits by the default TTL, and not by its place's.

**Test.** `make test-open BUGS=lock-waiter-loses-its-place` expects the script to fail.
