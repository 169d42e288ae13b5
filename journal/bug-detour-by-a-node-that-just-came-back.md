# A holder loses its lease if its last detour ends just after that node came back

**Open.**

**How it shows.** In a story, a holder can reach only one node, which has lost every link but that to one other, the hop. The hop restarts, and the renewals go through it again. Two seconds later that link fails too, and the lease expires.

**Cause.** The writer holds the leases that fall silent [when the others lose a node that it has lost](bug-holders-cut-off-in-two-steps.md). A node that has just come back says that it hears even the dead, so for 40 times `--suspicion` its word doesn't count. A detour that begins and ends in that time goes unseen.

**What was tried.** No fix. Counting its word would bring back the bug that `TestARestartBesideADeadNodeHoldsNoLease` guards against: each restart beside a dead node held the leases that died then for `--away-after`. Heartbeats would have to say whom their sender has really heard since it came back.

**Test.** `TestAHolderWhoseLastDetourHadJustRestartedKeepsItsLease`, a story, is expected to fail.
