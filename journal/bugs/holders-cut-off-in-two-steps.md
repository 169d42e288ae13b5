# Holders that were cut off with a node lost their leases if the writer had lost that node earlier

**How it showed.** In a story, the link between a writer and another node failed. A holder that could reach only that node went on renewing by a detour. Ten seconds later the node was cut off from all, and the lease expired.

**Cause.** The writer [holds the leases that fall silent with a node](holders-cut-off-together.md), but only at the moment when it loses that node itself.

**Fix.** When a node that the writer has lost is lost by the last of its partners too, the writer takes that for a second absence (`node/rollcall.go`).

A node that has just started, or just become its partner, has yet to miss it, so their word doesn't count, [unless someone really hears the node](detour-by-a-node-that-just-came-back.md).

**Tests.** `TestAHolderThatIsCutOffWithANodeInTwoStepsKeepsItsLease`. `TestARestartBesideADeadNodeHoldsNoLease` guards the other side.

**Cost.** A holder that dies between a node's death and the others' noticing it is now held too. Beyond seven nodes their word may take a second, which is also too late for the shortest leases.
