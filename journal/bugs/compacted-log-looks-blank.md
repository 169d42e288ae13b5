# A Raft log that was just compacted looks like one that was lost

**Fixed.** Each item of a Raft log now says whether the log has ever had an entry. A directory from before lacks that mark, and counts as it did until its next entry. The test passes unchanged. What follows is from before.

It takes two damaged disks at once, and `accept-loss` ends it.

**How it showed.** An independent tester cut the power in the simulator, with 1 to 3 Raft entries kept in place of 256. Two voters had damage elsewhere on their disks, and sound Raft logs. Status said that the epoch store had lost its quorum for good.

**Cause.** A voter counts as [blank](two-lost-raft-logs.md) if its disk is damaged and its log is a snapshot with no entries. So is a sound log, between its compaction and the next entry. So is a log whose entries a newer map from a peer has replaced, even if another voter has them all, as a story showed.

**What was tried.** Nothing. A log that began from a peer's map would need a mark of its own, which existing directories lack, and a mistake there would lose data where this one costs an outage.

**Test.** `TestTwoDamagedDisksWhoseRaftLogsWereJustCompactedNeedNoRebuild` is expected to fail.
