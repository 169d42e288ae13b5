# A forked Python child's client stalled its parent's

**How it showed.** An independent test of the clients made clients in a pool of forked processes. The parent's appends went unanswered, and its lease expired.

**Cause.** Presumably the child shares gRPC's poller with its parent. That was not traced, but a child that makes no channel does no harm.

**Fix.** A process that was forked while a client was open is refused one, with the advice to use `spawn`.

**Cost.** None.

**Test.** `TestPackages`, "own tests".
