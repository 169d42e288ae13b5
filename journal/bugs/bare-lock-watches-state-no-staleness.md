# Go's `WatchLock` states no staleness

**Open.** Rank 146: Go's `WatchLock` is silent while the cluster can't be reached. Use `WatchLockState`.

**How it showed.** It is what is left of the same bug [over gRPC and HTTP](watch-lock-is-stale-in-silence.md) and [in the packages](packages-watched-lists-state-no-staleness.md).

**Cause.** It yields a `[]Holder` and an error, and the last release promised only changes, and silence in an outage.

**Why no fix keeps those programs working.** A sign could be in only three places.

| where | what breaks |
| --- | --- |
| The error | Programs stop at the first, so they would no longer outlast an outage. |
| The slice | An empty one has no room. A new field in `Holder` makes one holder unequal to itself, which is how programs notice a new leader. |
| A repeat | It has no age, so it would pass a stale queue off as news. |

Removing the method is the fix, in a release that may break programs.

**Test.** `TestABareWatchOfALockIsNotStaleInSilence` is expected to fail.

**Found by** an independent check of every promise.
