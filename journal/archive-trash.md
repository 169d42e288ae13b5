# A pack stays in the trash before it is deleted

Two copies of a cluster can't be told from it: [one that an operator has claimed](bugs/claim-on-a-copy-of-a-stopped-cluster.md), and [a clone of running machines](bugs/clone-of-running-machines-deletes-objects.md). Each deletes packs that the original needs. A review asked that such a deletion can be undone for a stated time, within the promise that removed events leave the archive in 12 times `--pack-after`.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Move the pack to a trash prefix for some days, and have reads fall back to it | Days break the promise. S3 has no rename, so each pack is copied, and every reader, restore and scrub needs the second name. |
| Leave it in place, and remember in memory since when it is garbage | Each restart or failover would begin the wait again, and so break the promise. |
| **Leave it in place, and put an empty note with the time beside it** | Chosen. No reader changes, and the listing that finds garbage finds the notes. |

## The budget

In multiples of `--pack-after`, which is 10 minutes by default:

| step | before | now |
| --- | --- | --- |
| A trim waits for watchers and groups | 3 to 3.75 | 3 to 3.75 |
| The next collection purges the pack | up to 6 | up to 2 |
| The old pack is in the trash | 0 | 3 |
| The next collection deletes it | 0 | up to 2 |
| In all, at most | 9.75 | 10.75 |

So the trash lasts 30 minutes, and a trim or a deletion can be undone for an hour. A trash of 4 would leave a quarter of one for the purge itself.

On real nodes with `--pack-after 2s`, a deleted stream's pack went after 19.6 s, where the promise allows 24. With 1 s, a claimed copy was stopped 2 s after its pack was in the trash, and the original read all its events.

Collections now come more often than the trash is emptied. That gave more than was asked for: a clone shares its original's era, so a running original finds the clone's note on a pack that it needs, and deletes the note. The clone then begins its wait again.

## Costs and limits

- Each shard is listed, and its state saved, three times as often. A purged pack and its replacement are read twice.
- Only packs go through the trash. The original makes a deleted index again, and saves its own snapshots when it starts. Until it has, a restore of its era may fail. Putting indexes there too was tried: it passed the stories, but costs two more requests for each upload, and a restore needs no index.
- The notes go by the time of day. A clock that is ahead shortens the wait. A note from the future is written again.
- `archive discard` deletes at once. It names an era, counts its packs and wants `--yes`.
- Nodes of 0.4.0 ignore the notes, and delete at once.
