# A node was still taken to be stopped after it had started again, and its holders lost their leases

**How it showed.** An independent tester of [a fix that was later undone](bug-stop-unseen-by-a-node-that-was-cut-off.md) found this older bug. A node stopped cleanly, and started again while its link to one writer was down. When it was later cut off with eight holders, that writer expired their leases.

**Cause.** A stop counted until the writer heard that node itself.

**Fix.** A stop is over once other nodes have heard the member well after it (`node/rollcall.go`). That only lengthens holds.
An independent tester of the fix found two more things, and the patches are the two testers'. The writer still told nodes that started of the stop, and they lost 5 leases of 8, so it now forgets it. And a witness that thawed read old envelopes, which made a clean stop count as a crash, so a witness must now go on hearing the member for a second.

**Cost.** None beyond those holds. A node that runs again for under a second is missed.

**Tests.** `TestAHolderKeepsItsLeaseWithANodeThatStartedAgainBehindABrokenLink`, `TestNodesThatStartAreNotToldOfAStopThatIsOver` and `TestOnlyAWitnessThatKeepsHearingAMemberShowsThatItRanAgain` each fail without their part.
