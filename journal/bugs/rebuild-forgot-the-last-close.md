# A rebuild gave up an epoch that had begun within a second of a power cut, though every disk had it

**How it showed.** An independent tester of [the fix for two lost Raft logs](two-lost-raft-logs.md) found it. All nodes were killed just after a failover, and two lost their Raft logs. The third had every entry, yet after `accept-loss` 5 to 8 of 8 events were gone. Before that fix the third was simply elected.

**Cause.** A rebuild goes on from the commit index on the disk, which was saved up to a second late.

**Fix.** The commit of a close is saved at the next tick. A power cut within that tick and its sync [still leaves the epoch out of the map](recovery-forgets-a-close-of-the-last-tick.md), and its records are then [kept as unsure](rebuild-gives-up-intact-events.md). Saving it before the close is applied was tried too, and failed three stories, which was not traced. It could not close the gap in any case: the new writer may hear of the commit before the one voter that will survive does, and to wait for every voter would end all failover while one is down.

**Test.** `TestARebuildKeepsAnEpochThatBeganJustBeforeThePowerFailed`. The tester's script then lost nothing in 5 runs of 5.

**Cost.** One more sync of the Raft log after each close, which the next entry may wait for.
