# A holder lost its lease when its node, which had lost the writer, stopped hearing the others

**How it showed.** In a story, a holder could reach only one node, whose link to the writer had failed. Its renewals came by a detour. Then that node stopped hearing anyone, though the others still heard it, and the lease expired.

**Cause.** The writer [waits for the others to miss such a node](holders-cut-off-in-two-steps.md), and they never did. The node did report that its renewals were stuck, but only straight to the writer.

**Fix.** It also asks the other members to pass that report on, if it can't reach the writer (`node/rollcall.go`).

**Test.** `TestAHolderWhoseNodeLosesTheWriterAndThenHearsNobodyKeepsItsLease`.

**Cost.** Envelopes have a new field, which an older node ignores. While a node's renewals for an unreachable writer are stuck, it sends each member ten more messages a second, and that writer holds the leases that fall silent.
