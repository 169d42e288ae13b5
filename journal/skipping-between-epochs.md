# Every epoch begins 30,011 offsets after the last one's end

**Problem.** A deposed writer's unreplicated tail had the same offsets as the next epoch's first records. If old disks forgot that epoch, [the tail took its place](bugs/mistaken-vouch-keeps-a-restarted-writers-tail.md), and nothing told a reader.

**Decision.** A writer gives the disks fewer than 30,011 records beyond its commit point. It goes on numbering, and the rest waits in memory for the next commit. Every close is at or above that commit point, and the next epoch begins 30,011 offsets after the close. The skip is a field of the segment that follows it, so it leaves the map for the epoch index with that segment, and leaves the index with retention.

| option | what came of it |
| --- | --- |
| Skip only if the takeover has not read the writer's tail. | Reasoned only. A takeover can race with a handover, and both must open the planned epoch at one offset. The followers can't know whether the writer has drained. |
| The writer ends a drain with a marker record, and only an epoch without one is followed by a skip. | Reasoned only. Each handover of an idle shard would take a commit, and each recovery would have to read its last record. |
| The existing leap at each failover. | It adds two ranges and a segment to the map each time, and many paths walk those lists. |
| Fill the skip with empty records. | It would write 30,011 records for each shard at a failover, when there is least time. |
| Round the start up to a multiple of a block. | The start then says nothing of the end. With a constant, two records show by their positions whether any lie between them. `recover`, a backup from disks, the recall of forgotten epochs and the packer all use that. |
| Bound the numbering, and not the storing. | Ticks, expiries and groups' progress are appended without admission, so each would have needed its own way to wait. |

**The number.** The bound allows 30 of the largest batches in flight, or 600,000 records a second in one shard with commits of 50 ms. The clock's floor rises by 2^22 a second, so a shard would have to change epochs 140 times a second to gain on it. One change a second for ten years takes 2^43 offsets. The number is prime, so that a run of lost records is unlikely to be a multiple of it.

**Costs.** A packed epoch takes 5 bytes more. A shard without records takes no room at all, since an empty segment leaves its skip to the next. A failover has no more messages. An idle replica saves one checkpoint after a change of epoch.

## What took dense offsets for granted

| place | what would have happened | now |
| --- | --- | --- |
| The writer's cache of streams' heads | It kept a dropped event's head, which lay below the state's offset once that had passed the skip. A conditional append was then judged wrongly. An existing story found this. | It goes by the epoch's end. |
| The window | It was dropped at each change of epoch, so watchers would resume from the disk. | The last one is kept for two trims. |
| Quiet resumption of watches, and quotas' tallies | Both began again at a gap. | They pass the skip. |
| Retention's marks | A skip alone left a mark, which put off the next real one. | The writer reports the offset before the skip. |
| A read that had passed only a skip | It counted as progress, and so hid a loss behind an empty page. | The read begins beyond the skip. |
| Repair's order | Empty epochs in the index had older ones packed, without their followers, so the least protected shards no longer went first: up to 40 records of others in place of 14. | The index keeps one empty segment at most. |
| The archive | A read stopped between two epochs of a pack, a restore called the skip thinned out, and a finish never ended. | A pack's stretches tell. |
| `recover`, and a backup from disks | A skip between forgotten epochs was a loss. A checkpoint just after one made the skip unsure records. | The positions tell, and also cut off a deposed writer's tail. |
| The packer | No pack would have had two epochs. | It joins records that only skips part. |
| Groups' lag, a backup's pace, and the count of unarchived records | They counted the skip. | They ask the epoch index. |

Clients needed no change, since those of 0.4.0 already pass leaps.

## A planned epoch before a leap

A close must open a planned epoch as it is, even if the shard is about to leap. If a forgotten takeover had opened that epoch already, and the deposed writer's tail now moves the end, the forgotten cursors lie inside the skip, or just at its end. So that skip becomes a leap too, and the planned epoch is sealed at once. So it is with an epoch that two followers have agreed on. Its very start counts as inside only if no follower had the last record. Otherwise a power cut just after a true handover would cause a resync.

At first that evidence was lost if one recovery copied the tail to a follower, and a second then closed the epoch. [The follower now notes the copy](bugs/copied-tail-hides-a-forgotten-takeover.md).

## Tests

Two epochs no longer have records at one offset, but upgraded clusters keep such records. So a fifth of the random seeds run at cluster version 3, as do the stories that need an overlap (`TestWithoutSkips`). Stories that wanted only a higher offset after a mistaken `vouch` would have passed on the skip alone, and now want a leap.

On real nodes, a cluster of 0.4.0 was upgraded, and each node then killed and stopped once. A watcher of 0.4.0 got all 240 events with no resync, and a group's lag was exact. A disk was refilled, and restores from a backup, from the disks and from the finished archive gave the same events, with no loss.
