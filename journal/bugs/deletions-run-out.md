# Deletions run out for good in a namespace that is kept for ever

**Open.** Rank 300: A shard remembers each deleted or trimmed stream until retention passes it, and has room for about 40,000. Under `--retention forever` it then refuses that namespace's further deletions for good. Nothing is lost. Give a namespace that deletes many streams a retention.

**How it shows.** A review deleted each finished run of a workflow. One shard refused after 39,199, and still did long after all had been purged. That is 10 million for a cluster of 256 shards.

**Cause.** The list of deletions is the only thing that hides an event on a copy which has yet to be purged. Such a copy can turn up at any time: a node that was down, a former home, a disk that is swapped for an old snapshot, the archive, or a directory given to `backup --data`. Repair can then spread it.

**What is fixed.** One namespace took the room of all, so a user elsewhere could not be erased. Namespaces that use little now have a reserve (`streams/room.go`). Status said nothing, and now gives advice from nine tenths on. The command's hint was about instances' metadata.

**What could be done.** All of these were only reasoned through. None was built, since each either lets a deleted event come back or can remove a live one unless it is checked as a safety rule is.

| option | what stands against it |
| --- | --- |
| Forget a deletion once the map says that it is being purged | Any of those copies would show its events again, and keep them. |
| Forget it once every member and the archive report it purged | An old snapshot defeats that. Each disk needs a durable mark of how far it is purged, must serve and give away nothing below the forgotten offset until it has caught up from the deletions' records, and salvage needs the same. It is the complete answer, and touches storage, repair, the archive and salvage. |
| Look for a later deletion of the stream on each read of old events | It guards reads of one stream, but not those of a prefix, and erases nothing from an old copy. |
| Raise the namespace's floor to its oldest live event | One sleeping run pins it. A wrong search for that event loses data. |
| Keep purged deletions by offset: for each 65,536 offsets of a namespace, the erased events or the survivors, whichever are fewer | The state stays exact, so old copies need no new rule, and it grows only with the events that are kept. But the writer must scan the log for it, and a scan that misses a live event erases it. This looks the most promising. A deposed writer's tail must count as neither, and each change of epoch now [skips 30,011 offsets](../skipping-between-epochs.md), so the blocks should go by records. |
| More room | It only moves the day, and every checkpoint has the whole list. |

**Test.** `TestDeletionsNeverRunOut` is expected to fail.
