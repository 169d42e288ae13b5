# Thousands of gRPC or HTTP callers at one lock lose their places, and its holder can lose the lock

**Open.** Rank 201: Thousands of gRPC or HTTP callers at one lock lose their places, and its holder can lose the lock. Give each call a deadline of 4 s.

**How it showed.** An independent test of gRPC and HTTP under stress showed it on real nodes, with [this script](../../test/open/testdata/stress/crowd-at-a-lock-loses-live-places.py).

**Cause.** Each call fetches the whole queue twice, and can outlast the lease that it has renewed.

**Test.** `make test-open BUGS=crowd-at-a-lock-loses-live-places` expects the script to fail.
