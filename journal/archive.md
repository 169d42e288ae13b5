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
