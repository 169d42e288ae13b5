# A waiter with a short TTL lost its place if it left out `ttl_ms`

**Fixed.** A call waits by the TTL that its place has in the queue.

**How it showed.** An independent test of groups and commands showed it on real nodes. Over gRPC and HTTP, a waiter with a short TTL loses its place if its repeated `Lock` leaves out `ttl_ms`.

**Cause.** The call waits by the default TTL, and not by its place's.

**Cost.** None.

**Test.** `TestALockCallWaitsByItsPlacesTTL`.
