# Finishing the archive

A restore from the archive [ends each shard in a loss](bugs/half-uploaded-archive-restores-with-success.md). That is true after a disaster, but a planned move would trouble every reader for nothing. So an operator needs a way to show that the archive is whole, and that proof must never outlive a later write.

## Options

A review's trial, of six lines, only added the loss. On real nodes a read and `ReadLast` then reported it, and a stale conditional append failed. The rest was reasoned, and only the last row was built.

| option | why not |
| --- | --- |
| A flag of `restore` that says "nothing is missing" | The operator can't know, and would learn to give it always. |
| A marker at each clean stop, or whenever a shard is idle | The next write would have to wait until the marker was void, so appends would need the bucket. |
| Stop the writes for good | A move that is called off would need a restore. |
| Delete the markers to resume | An upload that has timed out may arrive later, and bring its marker back. |
| **Stop the writes in the map, and void the markers by a further object** | Chosen. |

## What could make a marker false

| danger | rule |
| --- | --- |
| A writer has not heard of the stop, or gets the shard by a handover that the map lacks | No end is taken until every member knows of the stop, and only from the writer of the open epoch. |
| `recover` from a disk that lacks the stop | Every member must have it on its disk. So a dead member must be removed first. |
| Writes are numbered and not yet committed | The end is the writer's next offset, once that is committed. |
| `recover` from a disk that has the stop, but not that every member had saved it | Every resume voids the markers, even if the map knows of none. |
| Disks from before the stop have uploaded a snapshot of one shard, and not of the next | A marker counts only in the era that is restored. So the map notes the era of each shard's marker, and a new era is finished once it has its own. |
| A keyed repeat stores nothing, but raises a fence | It waits until writes resume. |
| A node voids the markers in a directory of its own | It must see another node's object beside its own. |
| A late order stops or resumes again | Each names the stop that its caller saw. |

The marker is a field of the shard's snapshot, so it follows eras and shares the snapshot's checksum.

## Limits

The registry goes on, so that services stay discoverable during a move. So does groups' progress, which a restore may then lack: groups deliver at least once.

Disks that were copied before the stop know nothing of it. If they are started, they are another history, in another era. Until that has uploaded a snapshot of some shard, a restore gives the finished one as whole: [a stated limit](bugs/old-disks-write-behind-a-finished-archive.md).

## The model

The rules were built with stories and mutants, and `lab/model/finish` came afterwards, which is the wrong order. Writing it turned up two holes. Each is now a flaw that the model must find, and each was then shown on the real code by a story.

| hole | steps | story, and what it gave before the fix |
| --- | --- | --- |
| A resume during `Stopping` voided nothing, since "there are no markers yet". But a recovery can go back to `Stopping` from a history that had uploaded them all. | 16 | `TestAResumeVoidsMarkersOfWhichARecoveredClusterKnowsNothing`: a write was acknowledged with the markers standing. |
| A shard with no snapshot in the restored era fell back on that of an earlier one, marker and all. | 16 | `TestAFinalMarkerCountsOnlyInItsOwnEra`: each of three shards lacked a write, and one ended in a loss. |

The first fix deletes a special case. Its cost is that a finish which waits for a dead member can't be called off without the bucket. For the second, an earlier era's marker could have counted whenever the later era had the same one for another shard. But a marker is a version of the map, and two histories can reach the same one. The cost of the stricter rule is a needless loss if a finished cluster is restarted whole, and lost before it has uploaded its markers again. `--era` with the finished era avoids that.

The model has one shard, two members and up to two writes, two finishes and two faults, though not all at once. Its ten flaws take 11 to 23 steps to find. The quick searches have up to 400,000 states. One with two faults of any kind, a copy included, was safe in 29.8 million states and 65 s, and is kept without the copy, to save time. The model leaves out leaps, purges, fences, changes of members, the map's note of which shards are marked, and clones of running machines.
