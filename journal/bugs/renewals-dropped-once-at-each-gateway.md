# A holder lost its lease when one gateway after another dropped a single renewal

**How it showed.** Seed 194140175487 at 22aea79 broke L2, among ten nodes that lost a fifth of their envelopes. A gRPC holder with a TTL of 1 s took its renewal to the next node every sixth of a second, as it should. It tried nine. Two were down or had just restarted, and at each of the others the channel to the writer lost a batch. The lease expired before the holder came to the writer's own gateway. `--away-after` had no part in it: the writer never held this lease.

**Cause.** A forwarder told the writer that renewals were stuck if it had no other way to try, or had [lost them twice](renewals-lost-in-breaking-channels.md). Both count on the holder to send again through the same node. This one had moved on before each failure showed, so every node saw one failure, and none said anything. The same happened if the writer's lane of renewals was dead: each forwarder had another way ready, and nothing left to send on it.

**Fix.** A forwarder that ends a renewal because its way has failed now says that renewals are stuck, unless one for that writer is answered within 100 ms (`forward/ways.go`).

**Tests.** `TestALeaseOutlivesAHoldersRoundOfGatewaysThatEachFailOnce`, with lost batches and with dead lanes. Both lost the lease on all of twenty seeds before, and pass on them now. `TestRenewalsThatFindAnotherWayAreNotReportedAsStuck` guards the exception. The seed passes with the fix laid over 22aea79, but that proves little, since the run goes another way from its third second.

**Cost.** After a dropped renewal that nobody sends again through that node, the writer holds dead leases too, with the warning `absent_node`, for about 1.6 s and a grace. No message has changed.
