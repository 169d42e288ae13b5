# A node was still taken to be stopped after it had started again, and its holders lost their leases

**How it showed.** An independent tester of [a fix that was later undone](stop-unseen-by-a-node-that-was-cut-off.md) found this older bug. A node stopped cleanly, and started again while its link to one writer was down. When it was later cut off with eight holders, that writer expired their leases.

**Cause.** A stop counted until the writer heard that node itself.

**Fix.** A stop is over once other nodes have heard the member well after it (`node/rollcall.go`). That only lengthens holds.
An independent tester of the fix found two more things, and the patches are the two testers'. The writer still told nodes that started of the stop, and they lost 5 leases of 8, so it now forgets it. And a witness that thawed read old envelopes, which made a clean stop count as a crash, so a witness must now go on hearing the member for a second.
A third tester found that a node which had only been told that the stop was over still passed it on (4 leases of 8 lost). One that had forgotten a stop also sent its old date, which ended another node's hold (8 lost, against 5). It now forgets any stop that it knows to be over, and dates no absence by it. With that tester's patch the first case lost none, and the second 7 and 5, which is [a known bug](holders-cut-off-long-after-a-node.md). Nobody has attacked that patch.

**Cost.** A second clean stop behind the same broken link [counts as a crash](stop-unseen-by-a-node-that-was-cut-off.md) there. A node that runs again for under a second is missed.

**Tests.** `TestAHolderKeepsItsLeaseWithANodeThatStartedAgainBehindABrokenLink`, `TestNodesThatStartAreNotToldOfAStopThatIsOver`, `TestNodesThatStartAreNotToldOfAStopThatEndedWhileItsWitnessWasCutOff`, `TestANodeThatHasForgottenAStopDatesNoAbsenceByIt` and `TestOnlyAWitnessThatKeepsHearingAMemberShowsThatItRanAgain` each fail without their part.
