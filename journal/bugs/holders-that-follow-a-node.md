# Holders lost their leases if they were cut off a moment after their node, or renewed seldom

**How it showed.** An independent tester of the registry found both, with eight Go clients that were left with one node of three for 20 s. If that node was cut off 5 s before them, all eight lost their leases, and five if it was 2 s. If all were cut off at once, but renewed a TTL of 10 s every 8 or 9 s, one did.

**Cause.** The test for [a lease that fell silent with a node](holders-cut-off-together.md) was too narrow at both ends. One renewal after the node had gone forfeited the hold, though links fail one after another. And a lease with under a third of its TTL left was taken to have missed two renewals, though `RenewEvery` allowed it to have missed none. By reading, such a holder also counted as silent between its renewals, and so towards a crowd.

**Fix.** The hold covers leases that were last heard up to 20 s after the node went (`timing.PartitionSpread`). The Go client renews every third of the TTL at least, whatever `RenewEvery` says, which is what callers over gRPC and HTTP [are told to do](../../docs/api.md).

**Cost.** A holder that dies within 20 s after a node crashes now stays listed, and keeps its lock, until that node is back or removed or `--away-after` has passed, with the warning. A client with a long `RenewEvery` sends up to three times as many renewals. [A later second step is still open](holders-cut-off-long-after-a-node.md).

**Tests.** `TestAHolderThatFollowsANodeIntoAPartitionKeepsItsLease` and `TestALeaseIsRenewedEveryThirdOfItsTTLAtLeast`.

Four stories wanted a lease to go on time that fell silent 1 to 9 s after a node, which is just what a holder in the second step looks like. They now drop it 20 s later, and allow it no more time than before: `TestOnlyLeasesThatFellSilentWithANodeAreHeldAndOnlyUntilItIsAway`, `TestARestartBesideADeadNodeHoldsNoLease`, `TestLosingOneZoneOfThreeDoesNotStopExpiry` and `TestALongWaitAfterAThawHoldsNoLeaseThatWasHeardWithoutThatNode`. The audit's L1 allows for the same 20 s.

An independent review found that two checks had become weaker by that. The zone story no longer met the few seconds in which a writer might take itself for a minority, so `TestLosingOneZoneOfThreeMakesNoMinority` has its old timing. And no fault of the audit lasts 20 s, so its runs don't check that a lease heard long after a node went is not held. The stories do, and `TestANodeThatLeftLongBeforeALeaseFellSilentExcusesNoLateness` checks that clause of L1.
