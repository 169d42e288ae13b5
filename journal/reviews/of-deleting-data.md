# An independent review of what deletes data, and of searches

It read the changes since ad4b8b0 to the log's storage, searches, release, retention, repair and the placing of homes. The Raft log, the epoch store and unsure records had other reviews.

**Found, and fixed.** Each loses what one disk has. None loses a write unless other copies fail too.
- [Records that could not be read for a moment were deleted](../bugs/unread-records-were-deleted.md), in three ways.
- [A good checkpoint was overwritten](../bugs/good-checkpoint-overwritten.md) by a damaged or an older one.
- [A directory that a failed start had made was never synced](../bugs/unsynced-data-directory.md).

**What held.**
- The real Store, on a file system in memory, in 1,200 random runs of appends, trims, releases, rewrites, failed reads, a lack of room and power cuts that keep some unsynced names. With the fixes, and without their exception for a disk that is short of room, no retained record was lost. No skim passed a match.
- Searches, in 100 simulated clusters of 25 epochs, with records missing from some disks and an accepted loss in a third. Every stream, read in both directions at every node, gave just its events.
- Release, in 60 simulated clusters of five nodes at their limit. Nodes were paused, crashed and cut off for long enough to change homes, and a third of the homes' answers were held back. The checker found no record dropped too early, and every cluster settled once its probations were over.
- By reading: two nodes can't release on each other's word, since only a home answers, and one that has released answers no more until it has copied again. A paused search remembers only offsets that it has ruled out. An earlier member can't come back once `successor/` is there. Dating a gap can't repeat without a page in between.

| changed test | verdict |
| --- | --- |
| The three stories of long searches, which now set `SlowSkims` | As strict. Their searches take a read for each epoch, as before, and their assertions are the same. |
| `TestASearchPassesOverEpochsThatLackItsName`, `TestADiskWithABadInodeAndNoIdentityIsANewMember` | No longer expected to fail, and they want the same. |
| `disktest`'s `Check` | Stricter: it also checks skims. |

**Still in doubt** at the time. [The next review](of-unread-records.md) took up all three.
- If reads fail for a while on every copy, and writes don't, status reports a loss that is none. A log file comes back only with the scrub's next pass, and a checkpoint only at the next start. So a restart mends both, but accepting the loss first makes it real.
- A release is not taken back. A real disk may delete the records much later, without asking the homes again.
- A rewrite whose rename finds no room leaves its temporary file until the next start.

**Not examined.** Real power cuts, quotas, NFS and ZFS. Checkpoints over links that lose packets.
