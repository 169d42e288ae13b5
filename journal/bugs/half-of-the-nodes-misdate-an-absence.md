# If a cluster is split in halves, and the cut then moves as a node restarts, the holders left with one node lose their leases

**Open.** Rank 207: If a cluster is split in halves, and the cut then moves as a node restarts, the holders left with one node lose their leases.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/half-of-the-nodes-misdate-an-absence.py).

**Cause.** A node left with exactly half trusts its own date for another's absence (`silence/rollcall.go`).

**What was tried.** Counting exactly half as outnumbered keeps those leases, in the story and on real nodes. It was not kept, since dead instances then stay listed after half of the nodes have died and one is back or removed: `TestHalfOfTheNodesDelayExpiryUntilOneIsRemoved` and `TestHalfOfTheNodesWithTheVotersDelayExpiryUntilOneIsBack` fail. In the second, as here, the writer loses two nodes, and one returns from a restart with no word of the other.

**Tests.** `TestAHolderKeepsItsLeaseWhenASplitInHalvesMovesToItsNodeAsTheOtherRestarts` is expected to fail. `make test-open BUGS=half-of-the-nodes-misdate-an-absence` expects the script to fail.
