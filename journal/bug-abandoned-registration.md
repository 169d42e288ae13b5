# A registration without an idempotency key, which its caller has given up, can replace the caller's own retry

**Open.**

**How it showed.** A holder timed out over HTTP at a frozen node, and registered at another. The first node thawed and stored the old request, for 2 holders in 100. The name then belonged to an incarnation that nobody renewed.

**Fixed in part.**

- On Linux, a node serves no HTTP write whose caller has closed the connection by the time that it is read (`TestANodeThatThawsServesNoWriteWhoseHTTPCallerHasLeft`).
- A request that was already on its way can't be called back. So each attempt now says how far its sender has seen the shard's log, and the writer turns away one that would replace a later incarnation of another producer. The sender repeats it only if the call is still wanted (`TestARegistrationThatWasGivenUpDoesNotReplaceItsRetry`, `TestANewProcessTakesALiveNameThroughAFailover`). That covers the Go client and the nodes' gateways, whichever way the request was delayed.
- An independent review found that a name which another client kept registering then held up a registration for as long as that lasted, and a gateway's later writes to the shard with it. After three such refusals, a registration now no longer gives way (`TestARegistrationIsNotOvertakenForEver`).
- A second review found that this also counted answers that only said the registration was out of turn. So three stalls of an earlier write, on a busy shard, took the protection away. Now only an attempt that follows no other write counts (`TestARegistrationThatWasOnlyOutOfTurnStillGivesWay`, which failed before).

**What is left.** The node may not know that its caller has gone: a partition can lose the close, or the request can be served before the close is read. That node then has just what it would from a new process that takes the name, which must succeed. A caller over gRPC or HTTP sends nothing more that could tell them apart, so no fix is possible in the cluster. With a key, as the rules for callers ask, the two calls are one write.

A registration that others really have overtaken three times can replace its retry too, since it no longer gives way. With the limit lifted it doesn't, but the older bug is back, which holds up a whole gateway's writes to the shard. Ending the call with an error instead was not tried.

**Tests.** `TestARegistrationWhoseCallerLeftUnseenDoesNotReplaceItsRetry` and `TestARegistrationThatWasOvertakenThriceAndGivenUpDoesNotReplaceItsRetry`, which are expected to fail.

**Cost.** A caller which closes its sending side early gets `CANCELLED`, as it often did before. Taking a live name may cost one more round trip and 2 ms, and the client's later writes to that shard wait for it. A write has a new field, `seen`. Clients that don't send it are served as before.
