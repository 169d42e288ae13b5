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
| A keyed repeat stores nothing, but raises a fence | It waits until writes resume. |
| A node voids the markers in a directory of its own | It must see another node's object beside its own. |
| A late order stops or resumes again | Each names the stop that its caller saw. |

The marker is a field of the shard's snapshot, so it follows eras and shares the snapshot's checksum.

## Limits

The registry goes on, so that services stay discoverable during a move. So does groups' progress, which a restore may then lack: groups deliver at least once.

Disks that were copied before the stop know nothing of it. If they are started, they are another history, in another era. Until that has uploaded a snapshot, a restore gives the finished one as whole.
