# A node that missed another's clean stop expired dead leases minutes late

**How it showed.** A review of [loosened tests](../reviews/tests-loosened-after-failures.md) let a story run on past the mark. A node was cut off while another stopped. It took the stop for a crash, so leases that died in the 20 s after its return were marked on time, and expired `--away-after` late. It was the rest of [an earlier bug](stop-unseen-by-a-node-that-was-cut-off.md), whose two attempts at a fix lost live leases.

**Outcome.** The delay is not gone: it is the rule for every node that [the writer doesn't know to be stopped](stopped-node-holds-dead-leases.md). Such a node may have started again beyond a cut, with holders, and [their leases come first](holders-cut-off-long-after-a-node.md). No writer can tell the two cases apart, so only one of these two bugs could be fixed. The guarantees state the delay.

**Test.** `TestANodeThatWasCutOffWhileAnotherStoppedExpiresALaterLeaseOnceThatIsBack` replaces the one that wanted the expiry while the node was down.
