# Archives, lone disks and other shards all go through the ordinary restore

**Problem.** Three things had no good way: restoring a lost cluster from [its archive](archive.md), backing up a lone directory, and changing the number of shards.

## Salvage makes a backup

A new cluster could adopt its parent's objects, and serve at once. It would then need the parent's offsets and epochs, could never purge a deleted stream without deleting the parent's objects, and could not change its shards. We chose to turn what is left into the parts of a backup, and append them again. That is slow for a long history, and has one restore to get right.

The archive has a snapshot of each shard for this: the map's entry and a checkpoint without the registry. It is saved only once in each collection, and whenever a loss or a recovery changes how packs are to be read, since the packs after it are replayed. It lists where every shard's archive ends, which tells an empty shard from one whose objects are gone.

A lone directory used to need a recovery and two empty nodes, at addresses out of its cluster's reach. It is now read offline. What lies beyond its checkpoints is unsure, as in a recovery.

## Other shards

An old shard's events go to many new ones, so no place in the old log is a place in the new.

| consumer | tried or built | |
| --- | --- | --- |
| Any | Ordering the events so that every cursor is a clean cut. | Impossible once two cursors are each ahead in some shard. |
| A stream's cursor | An offset in every new shard, of which the client takes its stream's. | Exact. The cursor doesn't name its stream. |
| A group | At each shard's end, with a backlog for each stream that it is behind in. | Exact up to 4,096 streams a shard. |
| A prefix's cursor | Before the first event that it had not passed. | It may repeat, and then says resync. |

**A wrong guess.** We first took any removed record of a shard for a gap of every consumer behind it. A group then said resync because another tenant had trimmed a stream. Pages now say what is removed under each group's prefix. Saved cursors still get the cautious answer.

## Checks

The seeded round trip on real nodes compares the same reads after a backup of a running cluster, of its directories and of its archive. It covers groups' definitions, and leaves their progress to other tests.

In the simulator, a job's puts and deletes reach the bucket one by one, among those of other jobs. Its reads still come at one moment: to pause a job among them would take a goroutine for each, and the cache's single flight would block the others. Seeds lose or change objects for good only while nothing is evicted, since any other damage is beyond the promises. A seed that loses two disks ends with a claim, and some history's salvage must then have every event that was archived before.

## Only multiples

Up to 5a5ee95c a restore took any number of shards. A new shard could then have several parents, and so needed their events merged by time through a file, their losses joined, and one floor in place of theirs. After several fixes two bugs were left: [a floor before an expired loss](bugs/merged-shards-put-floors-before-a-loss.md), and [a cursor that repeated events](bugs/twice-resharded-cursor-repeats.md). Mending them needed a trim for every stream and a new format of cursor, and neither fits its limit.

A review tried refusing any number that is no multiple, in five lines. A cursor then went from 2 shards to 4 and 12 exactly, and nine other tests failed, all on the refusal. That is what was built. A name's shard is its hash modulo the count, so each new shard has one parent, and a place in the parent is one exact place in each heir. `merge.go`, `mergedfloors.go`, the bounds on a cursor's gaps and `repeating` are deleted.

The cost is that no cluster can shrink, or go from 64 shards to 96. Backups and disks from an earlier merge are like any others, and `test/released` has one of each.
