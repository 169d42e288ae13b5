# A repeated `Lock` was told `held` for a TTL that did not count

**Fixed.** A call whose `ttl_ms` is not its place's is refused with `INVALID_ARGUMENT`. [The writer checks that](lock-call-depends-on-its-look-up.md) before it renews, so that the refusal leaves no trace.

**How it showed.** An independent test of the registry showed it on real nodes. Over gRPC and HTTP, a repeated `Lock` with a longer TTL is told that it holds the lock, though the first TTL still counts.

**Cause.** A renewal ignores the call's TTL (`gateway/locks.go`).

**Cost.** A program that changed `ttl_ms` between calls, against the `.proto` file's advice, is refused.

**Test.** `TestALockCallWithAnotherTTLIsRefusedAndRenewsNothing`.
