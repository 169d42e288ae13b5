# If a cluster was split in halves, and the cut then moved as a node restarted, the holders left with one node lost their leases

**Fixed.** An absence that began in a split covers the leases that fell silent up to 20 s after the split ended.

**How it showed.** An independent check of every promise showed it on four real nodes. Its three holders lost their leases before the fix, and kept them in two runs after it.

**Cause.** A node left with exactly half trusted its own date for another's absence (`silence/rollcall.go`). So holders that fell silent over 20 s after the split began were not taken to be with that node.

**What was tried.** Counting exactly half as outnumbered keeps those leases, but also counts `--away-after` afresh from the end of the split. Dead instances then stay listed after half of the nodes have long been dead and one is back or removed: `TestHalfOfTheNodesDelayExpiryUntilOneIsRemoved` and `TestHalfOfTheNodesWithTheVotersDelayExpiryUntilOneIsBack` fail.

**Fix.** The date decided two things. Which leases the absence covers now goes by the end of the split. How long it counts still goes by when the node was lost, so as with any absence, holders are kept only until that node has been gone for `--away-after`.

**Cost.** If half of the nodes die and one returns, holders that die until 20 s after that are marked on time, but expire only once the rest are back, removed or away.

**Test.** `TestAHolderKeepsItsLeaseWhenASplitInHalvesMovesToItsNodeAsTheOtherRestarts`.
