# Holders lost their leases when a partition moved from another node to theirs

**How it showed.** An independent tester of the lease fixes found it. One node was cut off. After 25 s a second was, with eight holders, and the first came back. Two to eight of them lost their leases.

**Cause.** The first node dated the second's absence from its own. It got its shards back, with leases that had been heard over 20 s after that, and so didn't hold them.

**Fix.** It takes the later date [that the others tell it](restart-renewed-an-absence.md).

**Test.** `TestAHolderKeepsItsLeaseWhenAPartitionMovesToItsNode`. With this change, the tester's scripts lost no lease in eleven runs. With `--away-after 40s`, another tester still lost all eight in 2 runs of 11. The node that returns may have marked the other [away](holders-cut-off-beyond-away-after.md) by its own stale silence, which is unconfirmed.

**Cost.** That node now holds the dead that the others would.
