# A watch of a lock grew stale in silence

**Fixed.** Each message has `staleness_ms`. While that is over 5 s the queue is repeated every 2 s, and once more when it is current. In Go that is `WatchLockState`, since `WatchLock` yields a bare slice. A pulse without the queue was rejected: existing programs would take it for a free lock.

**How it showed.** An independent check of every promise showed it on real nodes. A watch of a lock at a node that is cut off goes on showing the last holder, with no staleness or error.

**Cause.** It sends only changes, and has no pulse.

**Cost.** A program may get the same queue twice in a row.

**Test.** `TestAWatchOfALockSaysThatItIsStale`.
