# Status is clean while disks have rot that the scrub hasn't reached, so replacing another disk can lose events

**No fix.** Rank 401: Status is clean while disks have rot that the scrub hasn't reached, so replacing another disk without a drain can lose events. The loss is reported.

[An independent review](../reviews/of-what-no-system-can-do.md) agreed: no status can know of rot that came after the last read, and the loss takes three bad disks. [The guarantees](../../docs/guarantees.md#the-fault-model) state it.

**The limit.** Status is clean while disks have rot that the scrub hasn't reached, so replacing another disk can lose events. Drain a node before you give up a disk that works.

**How it showed.** An independent check of every promise showed it on real nodes, with what is now [this script](../../test/open/testdata/record/stated_rot_before_the_scrub.py).

**Cause.** Only reading a block shows its rot, so [no fix is possible](rot-unseen-until-the-scrub.md) beyond a shorter period.

**Can the replacement be made safe?** The loss takes rot in the same records on both other disks.

| way | outcome |
| --- | --- |
| A drain | It is safe, as real nodes showed. It ends only once a new home has read and checked each record, from whichever disk has it sound. The manual now says to drain first. |
| A wipe, as in the script | The cluster hears of it only when the sound copy is gone, so it has no step to hold back. |
| `node remove` without a drain | It could wait until another home has read all again, which takes [hours on a large log](../scrub-period.md#removals), while a dead node's place stays taken. And a removal erases no disk. Not built. |

**Tests.** `make test-open BUGS=stated_rot` wants the loss reported by the read and by status. `TestADrainSavesTheOnlyCopyThatHasNotRotted` has the drain.
