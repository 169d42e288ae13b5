# The archive has packs of its own, and the map says which count

**Problem.** A month of Harborline is 146 TB once, or 510 TB on the disks, and a replaced disk takes as long to fill as the retention is long. A bucket is cheap and durable, but it may be down, slow or damaged, and a directory may be private to one machine.

## Above the disk, not below it

[The plan](packs.md) was to upload a disk's packs, and to commit each by a record. But a disk's pack may hold records that were never committed, and no two disks cut theirs alike, so a change of uploader would leave ragged edges. And a record is known only to the shard's replicas, while repair and a new disk go by the map.

So a home reads committed records as any reader does, and writes them as a new pack. Storage has no hook at all: eviction is only a higher floor for `Drop`. The price is a second encoding of each record, on one node in three.

| choice | instead of | why |
| --- | --- | --- |
| The map lists each shard's volumes. | A root object in the bucket. | One round trip less, and no single object whose loss hides a shard. A shard has about five, and one more for each 4,096 packs. |
| Every change is staged, and then read back by another node. | Reading back only before eviction. | Merging, mending and purging replace objects that are already the only copy. One rule covers them all. |
| Garbage is whatever has a used-up number and is not named. | A grace period by the clock. | It is safe from any stale map, and after any pause. |
| Each home mirrors its shards' indexes. | Ranged reads of the tables in the bucket. | Every new stream is looked for in all history. That would be ten requests each, and no stream could begin while the bucket was down. |
| A missing object is unavailable. | Lost. | It may be an unmounted directory, and a loss that is accepted is for good. |
| `--local` counts once every member has it. | Each disk for itself. | A node without the flag would have to repair from the bucket all that its peers had dropped. |
| The endpoint and the keys must be given. | minio-go's chain of credentials. | That ends at a metadata address. Roles that are handed out that way are therefore not supported. |

## Wrong guesses

- **Names by content.** Objects were first named by their range, number and digest alone. Three nodes with a directory each then uploaded the same records under the same name, and each read "the other's" upload back from its own directory. A story caught it. The name now has the uploader too, which also means that no two puts race for a key.
- **Whoever finds damage mends it.** A node that saw an empty directory found everything damaged, and its rejected mendings starved the uploads. Mending now waits its turn like any job.
- **One limit for all reads.** Reads that waited for a hung bucket could take all 256 places, and a new stream's look-up would have failed behind them, though it needs only the mirror. It now asks the mirror first, outside that limit.

## Purging

A trim or a floor makes a pack due, much as [on a disk](removing-records.md). The index remembers what each pack was purged by, and an extent's size says whether it has only stubs, so finding the due packs takes no request. A purge is an ordinary change of at most 32 packs, and the old ones are collected straight after.

Every expired pack is downloaded once more, to leave its stubs. Those could be derived from the index. Small packs are never joined, so a quiet shard has 144 a day.

## Figures

[The docs](../docs/archive.md#figures) have the table. Cores a node for the same load, without and then with the archive, were 0.49 and 0.54, 0.45 and 0.48, and 0.48 and 0.48 with the bucket; and 0.42 and 0.54, and 0.47 and 0.60 with a directory. We don't know why the directory cost more; the nodes pay for its page cache, which SeaweedFS does otherwise. The last run of each kind was of the finished code, and the others from before purging was built.

A replay of 100 events met its aim of 500 ms in every run. It takes two round trips from one pack, and took about four from 16. A conditional first append **missed** the aim of 1.5 times a plain one's p99, as it did [without an archive](packs.md#figures). Opening the mirror's files with fewer calls made no difference that we could see. A shard is read one pack after another, with no reading ahead.

With `--archive` and `--local` of a few seconds, the audit kept every promise on one seed. So did the bench, on `rough.json`'s nine faults with executions at a scale of 0.04 and the directory away for 15 s: 6.7 million observations. Nothing larger than 1 GB was run.
