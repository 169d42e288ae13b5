# A holder lost its lease if its last detour ended just after that node came back

**How it showed.** In a story, a holder could reach only one node, which had lost every link but that to one other, the hop. The hop restarted, and the renewals went through it again. Two seconds later that link failed too, and the lease expired. So it did if the hop had been paused, or cut off from the writer.

**Cause.** The writer holds the leases that fall silent [when the others lose a node that it has lost](holders-cut-off-in-two-steps.md). A node that has just come back says that it hears even the dead, so for 40 times `--suspicion` its word didn't count. A detour that began and ended in that time went unseen.

**Fix.** A node that has really heard both ends of a failed link in the last 300 ms tells each of the other. While the writer has such word that the lost node runs, a hop that has just come back counts too (`node/rollcall.go`). Nobody says that of a dead node.

**Tests.** `TestAHolderWhoseLastDetourHadJustRestartedKeepsItsLease` failed before, as did 16 of 24 variants with other faults and timings. All pass on three seeds. `TestARestartBesideADeadNodeHoldsNoLease` guards the other side.

**Cost.** Envelopes have a new field, which an older node ignores. While a link between two running nodes is down, each other node sends both ends up to ten more messages a second.
