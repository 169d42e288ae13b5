# In a busy cluster, a node that had stalled was the only one to learn no patience from it

**How it showed.** `TestOneNodesStallMakesABusyClusterPatientWithAll` wanted no epoch on its first cluster, as at ad4b8b0, but allowed 16 on all twenty. One of them took 6.

**Cause.** A node learned only from the silences of others. So the node that had stalled suspected the next one after 185 ms. An overloaded node, whose clock had missed most of the first stall, agreed, and two accusers are enough.

**Fix.** A node learns from its own stalls too (`detector/detector.go`). That counts only where there is no room.

**Test.** The same test now allows no epoch on any of its clusters. It failed before, and passed on a hundred clusters with the fix. The other busy stories' figures did not change.

**Cost.** In a cluster without room, the node that has stalled is now as slow as the others to notice a real failure: up to 480 ms, for about twenty minutes.
So a stall of all nodes at once, which used to teach nothing, now counts too. After one of 200 ms, five busy clusters took 482 to 755 ms to replace a frozen writer, where they had taken 131 to 654 ms. With room, nothing changed.

**A bug of the fix.** A node's detector first runs once it is a member, and it took that wait for a stall. Founding takes a second, so with `--suspicion 200ms` a new, busy cluster needed 1.6 s to replace a frozen writer, instead of 0.4 s. An independent review found it. The first tick now teaches nothing. `TestTheWaitToBecomeAMemberTeachesNoPatience` failed first.
