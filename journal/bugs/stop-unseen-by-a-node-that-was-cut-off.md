# A node that was cut off while another stopped holds dead leases for `--away-after`

**Fixed.** Such a lease is [marked unheard](../unheard-leases.md) at its TTL. Only its expiry is still late, as [the guarantees](../../docs/guarantees.md#leases-without-a-linger) say.

**How it showed.** An independent tester of [an earlier fix](own-absence-taken-for-anothers.md) found it, and that fix caused it. One node of five was cut off, another was stopped cleanly, and the first came back 25 s later. Of 18 holders that died in the next 20 s, 4 were still listed 50 s later, with the warning `absent_node`. No live lease is lost.

**Cause.** The first node dates the other's absence at its own return, until somebody tells it better. But nobody dates a member that has stopped. A node that misses a stop behind one broken link takes it for a crash too.

**What was tried.** Nodes told one that came back when they had heard a member stop, and that case passed. A second tester then lost eight live leases of eight: the member had stopped inside a partition and started again, and the word of a witness ended the majority's hold. Taking that word only at a node that had itself been cut off mended that, and a third tester lost all eight again with one more brief cut.
That tester offered a third condition, with no time left to attack it. A live lease comes first, so the fix was undone. The earlier fix stays, since the bug that it ended lost live leases.

**Tests.** `TestANodeThatWasCutOffWhileAnotherStoppedMarksALaterLeaseOnTime`. `TestAHolderKeepsItsLeaseWhenItsNodeRestartsInAPartitionThatAWitnessLeaves` and `TestAHolderKeepsItsLeaseWhenItsNodeStopsInAMinorityAfterTheWriterWasOutnumbered` failed with the two attempts, and guard any other.
