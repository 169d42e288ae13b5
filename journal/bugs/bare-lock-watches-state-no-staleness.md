# The clients' watches of a lock that yield a bare queue state no staleness

**Open.** Rank 146: Go's `WatchLock`, and the packages' `watchLock` and `watch_lock`, are silent while the cluster can't be reached. Use `WatchLockState` in Go, or ask for the queue.

**How it showed.** It is what is left of [the same bug over gRPC and HTTP](watch-lock-is-stale-in-silence.md).

**Cause.** They yield a list, which has no room for an age, and programs rely on their lasting through an outage. The packages have nothing like `WatchLockState` yet.

**Test.** `TestABareWatchOfALockIsNotStaleInSilence` is expected to fail. It shows Go's.
