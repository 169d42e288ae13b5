# In a busy cluster, a node that had stalled was the only one to learn no patience from it

**How it showed.** `TestOneNodesStallMakesABusyClusterPatientWithAll` wanted no epoch on its first cluster, as at ad4b8b0, but allowed 16 on all twenty. One of them took 6.

**Cause.** A node learned only from the silences of others. So the node that had stalled suspected the next one after 185 ms. An overloaded node, whose clock had missed most of the first stall, agreed, and two accusers are enough.

**Fix.** A node learns from its own stalls too (`detector/detector.go`). That counts only where there is no room.

**Test.** The same test now allows no epoch on any of its clusters. It failed before, and passed on a hundred clusters with the fix. The other busy stories' figures did not change.

**Cost.** In a cluster without room, the node that has stalled is now as slow as the others to notice a real failure: up to 480 ms, for about twenty minutes.
