# A restore makes heads by removing something of each stream

**Problem.** [A restore forgot](bugs/restore-forgets-heads-and-trims.md) the heads of streams with no event left, and which streams had lost their start. A head is a stream's last record, and a restore writes only through the log.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| An empty event, and a trim of it. | Readers of the shard, and new groups, would get that event until it is purged. |
| The head in the trim's entry. | A shard has 4 MiB for trims, and expired heads have no bound. |
| A writer appends stubs. | A replay takes a stub for a record that it lacks. |
| An empty event for each, and every floor raised past them. | One trim would have every stream of its shard say that its start may be trimmed, even with a retention of for ever. |
| **Remove each in the way that the old cluster did.** | Chosen. |

Where a namespace's floor had risen, its streams get a head without a trim, and the restore raises the floor past those. At first each was an empty event, which [showed with an older map](bugs/restored-heads-show-as-empty-events.md). They take no quota and no room for trims. Elsewhere a stream gets one record that is both its head and its trim: a deletion with `TagInherited`, which storage treats like any other and no reader gets. If fewer shards have no room for all the trims, the restore raises that floor too.

The floor is raised by the quotas' own command, which the map takes for any namespace while a restore is under way.
