# A registration without an idempotency key, which its caller has given up, can replace the caller's own retry

**Fixed.** [A write says what it replaces](../writes-say-what-they-replace.md). A gRPC or HTTP caller sets `replaces`, and the Go client does the like by itself. A call with neither that nor a key asks to replace whatever is there when it arrives, which is now its stated contract. The rest of this entry is from before that.

**How it showed.** A holder timed out over HTTP at a frozen node, and registered at another. The first node thawed and stored the old request, for 2 holders in 100. The name then belonged to an incarnation that nobody renewed.

**Fixed in part.**

- On Linux, a node serves no HTTP write whose caller has closed the connection by the time that it is read (`TestANodeThatThawsServesNoWriteWhoseHTTPCallerHasLeft`).
- A request that was already on its way can't be called back. So each attempt now says how far its sender has seen the shard's log, and the writer turns away one that would replace a later incarnation of another producer. The sender repeats it only if the call is still wanted (`TestARegistrationThatWasGivenUpDoesNotReplaceItsRetry`, `TestANewProcessTakesALiveNameThroughAFailover`). That covers the Go client and the nodes' gateways, whichever way the request was delayed.
- An independent review found that a name which another client kept registering then held up a registration for as long as that lasted, and a gateway's later writes to the shard with it (`TestARegistrationIsNotOvertakenForEver`). At first a registration stopped giving way after three refusals, but it could then replace its retry again. Ending the call with an error instead was tried: that test then failed, and so did 40 clients that registered one name at once.
- So every attempt now gives way, and the writer keeps the name for half a second for the one that was overtaken, which is sent again at once. `TestARegistrationThatWasOvertakenThriceAndGivenUpDoesNotReplaceItsRetry` failed before. `TestARegistrationThatWasOnlyOutOfTurnStillGivesWay`, `TestManyClientsThatRegisterOneNameAtOnceAllSucceed` and `TestAnOvertakenRegistrationThatIsNotSentAgainKeepsTheNameOnlyBriefly` guard it.
- A node that thaws [turns away a call whose timeout has passed meanwhile](abandoned-update.md), unless it has a key and may be a renewal that can't wait. At a node that has stalled every few seconds for half a TTL, that is any with a key. An independent tester had 20 of 20 replaced that way, by callers that changed their key. Turning those away lost live leases, so it stays.

**What is left.** The node may not know that its caller has gone: a partition can lose the close, or the request can be served before the close is read. That node then has just what it would from a new process that takes the name, which must succeed. A caller over gRPC or HTTP sends nothing more that could tell them apart, so no fix is possible in the cluster. With a key, as the rules for callers ask, the two calls are one write.

**Test.** `TestARegistrationWhoseCallerLeftUnseenDoesNotReplaceItsRetry`.

**Cost.** A caller which closes its sending side early gets `CANCELLED`, as it often did before. Taking a live name may cost one more round trip, and the client's later writes to that shard wait for it. A write has a new field, `seen`. Clients that don't send it are served as before.

Registrations that contend for one name go one at a time: in the simulator, 40 at once took 280 to 450 ms, where they had taken 24. After an overtaken one that is not sent again, the next of that name waits for up to 0.7 s. A client whose round trips take over half a second can be overtaken until its deadline, by one that registers the same name as often.
