# Thousands of gRPC or HTTP callers at one lock lost their places

**Fixed.** A token's calls at one lock and node share one watch, and each shares the next look-up to begin (`gateway/lockline.go`). So `held` always comes from a linearizable read, and the watch only says when to look again. A call waits for a look-up for a third of the TTL at most. Until it has read its place, that is the TTL that it states, or the default.

**How it showed.** An independent test of gRPC and HTTP under stress showed it on real nodes. Thousands of gRPC or HTTP callers at one lock lose their places, and its holder can lose the lock.

**Cause.** Each call fetches the whole queue twice, and can outlast the lease that it has renewed.

**Cost.** After each copy of a queue comes a rest of 20 µs for each contender, which is 120 ms for 6,000. A turn begins one look-up later. If a look-up takes over a third of the TTL, a renewal is answered with `UNAVAILABLE`, though it has counted.

**Test.** `TestACrowdAtALockSharesItsCopiesOfTheQueue` and `TestASlowLookUpKeepsNoLockCallBeyondItsLease`.
