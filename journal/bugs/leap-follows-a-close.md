# After a mistaken `vouch`, a close could pass the leap, and an offset was given twice

**Found by** a review of the assumptions about libraries.

**How it showed.** In the simulator, with a disk that was slower by up to 5 ms, 2 of 200 seeds acknowledged a lost event's offset again.

**Cause.** A leader proposed [the leap](vouch-beside-a-deposed-writer-makes-no-leap.md) when it handled a Raft message, on the assumption that a candidate wins on one. Raft counts a candidate's own vote when that is synced. One whose sync ended last won there, and took closes until the next message came.

**Fix.** The store keeps every word that it has heard until the map has a leap for it. The one function that appends commands first proposes a leap that is due, and appends nothing while one still is.

**Weighed.** The review's patch proposed the leap at the win, for the latest word. That passes the same story. It leaves the order to chance where Raft drops the proposal, where a promotion holds it back, and where a word of a later term hides one that is due.

**Test.** `TestAMistakenVouchLeapsThoughTheCandidateWinsAtItsOwnSync` holds the other voter's answers after the vote. Its second case failed on each of four seeds before the fix.

**Cost.** None.
