# Watches of a lock with a long queue exhausted a node's memory

**Fixed.** A watch counts among its token's watches with 1 KiB for each contender, and twice its value. So does the one that waiting calls of `Lock` share.

**How it showed.** An independent test of gRPC and HTTP under stress showed it on real nodes. A token that may read a lock with a long queue can exhaust a node's memory with watches of it.

**Cause.** Each watch keeps its own copy of the queue, uncharged.

**Cost.** A watch ends with `RESOURCE_EXHAUSTED` if the queue outgrows its token's room.

**Test.** `TestWatchesOfALockAreChargedForItsQueue`.
