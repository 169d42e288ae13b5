# Holders that were cut off with a drained node lost their leases

**How it showed.** An independent tester of the registry found it. A node was drained, and still ran. It was then cut off together with eight holders, and all lost their leases.

**Cause.** A drained node's absence was taken to be planned, and [held no lease](holders-cut-off-together.md). But such a node still has clients, and forwards their renewals.

**Fix.** Only a clean stop makes an absence planned (`node/rollcall.go`).

**Cost.** If a drained node is killed or switched off without a clean stop, the holders that die around then stay listed, with the warning, until it is removed or `--away-after` has passed.

**Test.** `TestAHolderThatIsCutOffWithADrainedNodeKeepsItsLease`.
