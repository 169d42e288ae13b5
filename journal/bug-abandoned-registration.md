# A registration without an idempotency key, which its caller has given up, can replace the caller's own retry

**Open.**

**How it showed.** A holder timed out over HTTP at a frozen node, and registered at another. The first node thawed and stored the old request, for 2 holders in 100. The name then belonged to an incarnation that nobody renewed.

**Fixed in part.** On Linux, a node serves no HTTP write whose caller has closed the connection by the time that it is read. `TestANodeThatThawsServesNoWriteWhoseHTTPCallerHasLeft` shows it. The cost is that a caller which closes its sending side early gets `CANCELLED`, as it often did before.

**What is left.** A request that the node has already passed on can't be called back, and a partition can hide that its caller has gone: `TestARegistrationThatWasGivenUpDoesNotReplaceItsRetry`. Without a key, the writer sees exactly what it would if a new process had taken the name, which must succeed. No fix was found for that. With a key, as the rules for callers ask, the two calls are one write.
