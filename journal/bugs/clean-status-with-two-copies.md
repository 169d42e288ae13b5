# Status passed while records had only two copies, in three ways

`status --check` says that the next disk may be lost. Each of these took the absence of a complaint for a copy.

| what happened | the fix | test |
| --- | --- | --- |
| Repair remembers what it has found on the disk, and forgot that at a finding of damage only while the node was a home. A former home cleared the finding, became a home again, and never copied those records. Twice that and one lost disk cost acknowledged events. | It forgets whether it is a home or not. | `TestAFormerHomeCopiesAgainWhatWasDamagedMeanwhile` |
| A shard that was moving was not counted. When a node returned, the epoch that had gone on without it was not yet closed, so it had no backlog either. | A writer goes on saying who took its records while it closes the epoch, and status counts them. | `TestStatusIsNotCleanWhileAnEpochOfTwoReplicasIsBeingClosed` |
| By reading, a home with an old map had no backlog for a shard that it had been given since, or for an epoch that had closed. | Status lists such a node. | `TestAHomeWithAnOldMapIsNotTakenAtItsWord` |

The second was found by the new checks. Before them, the simulator went by its own look at the disks, and `make chaos` by a fixed wait, so neither had ever trusted status:

- Every 300 ms, a random seed sums up the real status. If that is clean, three members' disks must have each retained record, and the next disk may be harmed at once.
- Each seed of `make chaos` ends with a relay on real processes: it harms a disk, runs `tideline status --check` until that passes, counts the copies on the disks, and harms the next.

Both leave out what no status can know: damage that the scrub has yet to find, and the newest records of an open epoch, whose commit waited for only two disks. The simulator allows those 4 s.

**Cost.** `--check` can fail for a moment during a planned move, if a home answers just before it hears of the new epoch.

**A changed test.** In `TestAPlannedMoveIsNoProblem`, the new writer's answer now lists the shard's homes, as a real one does.
