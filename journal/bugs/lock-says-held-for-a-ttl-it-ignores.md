# Over gRPC and HTTP, a repeated `Lock` with a longer TTL is told that it holds the lock, though the first TTL still counts

**Open.** Rank 145: Over gRPC and HTTP, a repeated `Lock` with a longer TTL is told that it holds the lock, though the first TTL still counts. Give the same TTL in every call.

**How it showed.** An independent test of the registry showed it on real nodes, with [this script](../../test/open/testdata/registry/lock-says-held-for-a-ttl-it-ignores.py).

**Cause.** A renewal ignores the call's TTL (`gateway/locks.go`).

**Test.** `make test-open BUGS=lock-says-held-for-a-ttl-it-ignores` expects the script to fail.
