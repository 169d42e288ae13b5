# Long history goes into packs, below `disk.History`

This is the plan for long history, and the state of it. Only the formats are built. The rest is reasoned, so let tests overrule it, and keep this entry current.

## The problem

The shared log is right for the last minute, and wrong for a day. Each of its files has a little of every shard, so everything grows with the number of files. With [a day's 50,000](measurements/a-days-streams.md), a restart takes 9 s and an idle node 1 GB, and a first conditional append makes 290 reads. Earlier measurements had a cold shard read at 3 to 5 MB/s, and a replaced disk refilled at 10 to 19 MB/s. There is one retention, and once it passes, a finished stream can begin again.

A prototype tried three designs, on 6.8 million records. Cores are for 90,000 records a second.

| | a merged index in Pebble | records in Pebble | **packs** |
| --- | --- | --- | --- |
| extra cores | 0.30 | 0.48 | 0.32 |
| extra bytes written for each byte | 0.15 | 5.1 | 1.0 |
| a cold stream of 1,000 events | over 1,000 reads (reasoned) | not measured | 3 reads |
| frees one namespace | no | by compaction | by deleting files |

## The design

A shard's committed records are divided into **cuts**. Each node rewrites a cut from its own log into a **pack**, sorted by stream, and adds a **table** to the shard's **directory**. It may then drop its own log's copy. [The formats](pack-format.md) are in `storage/pack`.

### Packs are a private matter of one disk

The first plan had the writer commit a `Packed` record once two homes had equal digests, and split the horizon in two: where the log begins, and where history does. `Horizon` was on 120 lines in 51 files, and meets forks, unsure records and backups.

That isn't needed. A pack that has been read back is as good a copy as the log file that it replaces, so no count of copies changes, and no other node need agree. `Held` becomes the union of log and packs, and `Read` asks whichever has the record. Recovery, repair, release, readiness and the simulator's checkers then work as they are, and there is still one horizon. Digests can still be compared between homes, as a check.

### Cuts are agreed

Each node could also choose its own boundaries, with no new record. But then no two homes have the same pack or table. A copied pack overlaps its neighbours, a damaged table can be replaced only with the whole directory, and an archived pack frees nobody else's. So the writer appends a `Cut` record:

- It has the cut's number and its `End`, an offset at or below the record's own, at the end of a write. A cut is the offsets from the last `End` to this one. Naming `End` lets the same record divide an old log.
- It is due after 16 MiB, 64,000 names or ten minutes with any record, and staggered by shard. A `Cut` alone must not make the next one due.
- The state has the last cut's number and `End`, and the list of cuts that some home may not have packed. A `Cut` whose number isn't the next is ignored, so a repeat by a new writer is harmless.
- It later carries the map's age and the namespaces' classes, so that all homes pack alike.

It is a new kind of record, so it needs a new cluster version. It has not been added yet, because alone it would only be a record that nothing reads.

### The directory becomes state

While every retained record is in a pack, a table can be rebuilt from packs. Once heads outlive their events it can't: it is then irreplaceable, like a checkpoint. So from step 5, a home that lacks a table is incomplete (`history/complete.go`), repair copies it, and a shard whose tables are gone everywhere reports a loss.

A head is then the newer of two: the directory's, and one in the state for each stream written since the last cut that all homes have packed. A new writer has both at once.

## Steps

Each lands alone, and is useful alone.

| | step | done when | state |
| --- | --- | --- | --- |
| 0 | The stopgap, and `make measure WHAT=day` | no first append fails | **done** |
| 1 | Package `history`, and `disk.History` | traces are identical | **done** |
| 2 | The formats | fuzzed, and under 0.1 core | **done** |
| 3 | `Cut`; `disk.History.Pack(shard, number, stretches, done)`; a store of packs with `Held`, `Read`, `Drop`, the scrub and `Excess`; the log drops what is packed | `disktest` passes with cuts of a few records; under 0.4 core; calm p99 within 1.15 times | next |
| 4 | The directory serves `Skim` and heads; a start opens no pack; the old log is cut and packed | a restart of 2 s and 200 MB; 5,000 new streams a second; `groups.go` is deleted | |
| 5 | Repair copies whole packs and tables, outside the turns | a refill of 200 MB/s | |
| 6 | Namespaces: floors, quotas, classes; exact heads; trim and delete | the known issue of a tenant that fills the disks is closed; `shardmap/authors.go` and `node/limit.go` are deleted | |
| 7 | Listing, and seeking by time | on every API | |
| 8 | The archive, then restoring from it | a replaced node is whole in five minutes | |

Quotas that refuse need no packs, and another author can build them beside step 3. Times and headers are likewise independent: a pack keeps a record's bytes as they are.

### Step 3, in order

1. Add `Pack` to `disk.History`, `memdisk` and `disktest`. In `memdisk` it need only make the cut's records one unit of damage and of dropping.
2. In `storage`, write `packs/SHARD/FROM-TO-DIGEST.pack`: gather from the log, `NewCut`, write, sync, read back from the device with `Check`, publish. Do one at a time, paced.
3. Keep for each shard a sorted list of its packs, with their stretches, sizes, ages and times of last check. Save it as one small manifest for each shard, so that a start neither lists nor opens 180,000 packs for each day. Keep open `Pack`s in a cache that is bounded by bytes.
4. Have the janitor count a span as unneeded once a pack has it.
5. Only then add the record, and call `Pack` from `history`, oldest cut first.

### Namespaces, streams and watches

- `tideline namespace set PREFIX` changes the map, and the longest prefix wins. A shard has a floor for each namespace, which moves by a record, on the map's age. The horizon is the lowest of them.
- About five classes of retention decide only which of a cut's packs a record goes in. The format already allows a pack to have some of its cut's records. An unfiltered read then merges the classes.
- `Trim` and `Delete` are conditional, idempotent records of their stream. Reads obey them at once, and a purge rewrites the packs concerned within a stated time.
- A watch says resync only if a record after its cursor that it would have matched is gone. For a stream, its extents decide that exactly.
- A version stays the last event's cursor. Dense numbers can be derived from the extents' counts, and must not be written into records, or every append to a cold stream would wait for a look-up.

### The archive

One home uploads each pack and table under a name with its digest, and an `Archived` record commits that, so sealing fences it. No two puts ever race for a key: in SeaweedFS such puts waited up to 20 s. A disk gives up an archived pack only under `--local`, and after another node has read the object back. What is archived stays in `Held`, so that a bucket which is down gives `Unavailable` and never `Lost`.

## Traps

- **Pack only what is committed, by stretches from the epoch index.** A disk has records past their epoch's closed end, at offsets that the next epoch has used again. `NewCut` refuses those, if it is given true stretches.
- **Those dropped tails must still leave the log.** No pack has them, so one would hold its file for the whole retention. `Floor.Above` has the rule.
- **So must a stand-in's records,** and a former home's. Such a node has parts of cuts, and knows no cuts once it is no replica. Have it release them whenever three homes have them, and not only near a limit (`history/release.go`, and mutant 11e, which forbids that today).
- **A home that is no replica applies nothing.** It must learn the cuts from the checkpoint that it copies, as it learns the epoch index.
- **A home with a gap can't pack that cut** until repair has filled it. Repair copies the newest first, and the directory needs the oldest first. So let packs be made in any order, and tables be added in order.
- **A cut's first records may be trimmed before it is packed,** with a short retention or `--max-bytes`. The cut must still be numbered, and from step 6 the horizon must wait for its table.
- **A rebuilt map can disown what was packed.** Unsure records, forks and accepted losses change the epoch of an offset, or give it up (`shardlog/fork.go`, `Reindex`). Packs are keyed by epoch and are safe. Tables are keyed by offset alone, so one that reaches past a fork must be dropped and made again. `head.go` has the rules for a head that is lost or unsure.
- **`Held` must never dip** between the pack's publication and the log's deletion, in memory or after a power cut. Repair would only copy again, but recovery takes a gap for damage.
- **A full disk needs room to pack.** Packing must wait as repair does, and the log's own retention must go on working without it.
- **Damage to a pack takes the whole cut out of `Held`.** Two homes that each have one bad block in the same pack would then have one copy between them. So keep the file until it is replaced, as `reread.go` does, and read what is sound in it before a loss is reported.
- **The disk's age of a record** comes from its log file's number. Repair and `Excess` need it of packs too.
- **Gathering is the largest cost:** 0.14 core in the prototype, against 0.07 to 0.1 for sorting and encoding. One shard's records are spread over all log files. Try keeping them from the window, or gathering many shards in one pass.
- **A directory forgets a name only in a merge of all its tables,** which comes ever more seldom. For a stated time of forgetting, hide such names at look-up, and force a whole merge now and then.
- **`Streams` reads every extent of the streams that it lists.** A stream that is written in every cut has 1,152 a day.
- **A quiet shard makes 144 tiny packs a day.** Merge small neighbours before retentions of months are offered.
- **An unfiltered read holds a whole pack in memory.** A herd of shard watchers must share one, and be bounded.
- **Tools read the files too:** `storage.Verify`, the bench's `--verify-copies`, `orphans.go`, `lab/measure`, and the fixtures in `test/released`.

New mutants to add with the steps: drop the log before the pack is synced; pack past a closed end; keep a table across a fork; forget a head; evict before `Archived`.
