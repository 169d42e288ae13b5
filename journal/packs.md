# Long history goes into packs, below `disk.History`

[Removing records](removing-records.md), [the archive](archive.md) and [the pace of packing](steady-packing.md) have entries of their own, which overrule the plans at the end of this one.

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

Each node rewrites its closed log files into **packs**: files of one shard, sorted by stream. It adds their names to the shard's **directory**, and then deletes the log files. `storage/packs.go` has a guide to the code, and [another entry](pack-format.md) the formats.

### Packs are a private matter of one disk

Three plans, each simpler than the last:

1. The writer commits `Packed` once two homes have equal digests, and the horizon splits in two. But a pack that has been read back is as good a copy as the log that it replaces, so no count of copies changes.
2. The writer appends a `Cut` record, and all homes pack the same committed records. Its traps filled a page: dropped tails and stand-ins' records that would never leave the log, homes that know no cuts, gaps that block a cut, and tables that reach across a fork.
3. **Built:** a disk packs whatever it holds, by epoch and offset, committed or not. `Held` and `Read` answer as before, and all those traps go. There is no new record, and an old log is only a backlog.

The price is that no two homes have the same packs. Repair copies a peer's pack only if it lies wholly in a gap, and the edges go by pages. That also keeps uncommitted records from spreading.

The directory therefore proves only where a name is **not**. Its extents may overlap or be of dropped records, and every answer is read from a pack. It covers a shard's packs up to an id, whatever their offsets, and is made again if it is damaged.

### Other choices

| choice | instead of | why |
| --- | --- | --- |
| A pass packs every shard of about 1 GiB of log. | A cut of 16 MiB for each shard. | One quiet shard would keep 300 files in the log, for every new stream to search. Packs are smaller for it: 7 MB, and 490,000 a day. |
| A small pack is written again with what follows it. | A pack for each pass. | A quiet node would make 22,000 a day. |
| One manifest, replaced whole now and then. A pack counts once its own name is synced. | A log of edits. | A damaged last edit would look like a torn one. Now a pack that the manifest lacks is adopted, never deleted. |
| A bad block costs the writes in it. | Giving up the pack. | Two homes with one bad block each would have had no copy between them. Damage to a pack's index or footer still costs that disk all of it. |
| Gathering by a read for each record. | Mapping the pass's files. | That would add 1 GiB to resident memory. The reads are a third of packing's CPU. |
| Followers keep the heads of streams whose records are marked as conditional. | Heads in the checkpoint. | They are only a cache. A replica that skips to a checkpoint looks them up again. |

## Figures

On 32 cores, `workloads/executions.json` with 33 s of warm-up, so that all of the 11 s measured lie in a pass, and the busiest node cut off at 9 s. Three runs each, in turn:

| | without packing | with |
| --- | --- | --- |
| cores of five nodes | 13.9, 14.2, 13.9 | 15.0, 15.1, 14.7 |
| disk bytes for each byte | 1.2 | 2.5 |
| calm p50, ms | 110, 26, 29 | 54, 74, 44 |
| calm p99, ms | 559, 143, 225 | 295, 305, 192 |
| the same for an execution's first append | 428, 150, 190 | 302, 313, 199 |
| longest wait, ms | 1,240, 482, 872 | 728, 1,080, 410 |

Packing cost **0.2 core a node**, and none of 981,000 conditional appends failed. The waits prove nothing: with the clients, that load overloads the machine on both sides. The median p99 is 1.3 times, and **the aim of 1.15 is not shown**.

`measure -files 1000 -day-gb 1 day` has a million streams and 1.1 GB a node: a fiftieth of a day's streams, and a three-thousandth of its bytes. One run, with three nodes and the client on three cores of a busy virtual machine, whose host may cache the disk:

| | measured | aim |
| --- | --- | --- |
| 3,000 new streams a second: p99 when conditional; when plain | 12 to 14 ms; 3 to 7 ms. None failed | within 1.5 times: **missed** |
| cold replay of 100 events, longest of 50 | 11 ms | 20 ms |
| a cold shard, read in order by one client | 79 MB/s | 200: **missed** |
| restart; an idle node's memory | 0.12 to 0.17 s; 93 MB | 2 s; 200 MB |
| refill, from the node's start | 170 MB/s | 200: **missed** |

With steady packing, four more runs of that size on the same three cores gave:

| | measured | aim |
| --- | --- | --- |
| a conditional first append's p99, over a plain one's, in eight pairs | 1.0 to 1.9 times; the median is 1.5 | 1.5 |
| a cold shard, in the three runs that got so far | 96 MB/s; 110 and 88 when the next pack was loaded ahead, which was taken out again | 200: **missed** |
| refill | 182, 190, 151 MB/s | 200: **missed** |
| packing the old log | 31, 37, 35 MB/s; and 8 while each small pass was paced by itself | |

The cold read's profile is flat. A client asks for 256 KiB at a time and waits about 2 ms for each, so it needs larger pages or several in flight.

A run with ten million streams and 4 GB was stopped after two minutes, with 2.8 GB packed: 23 MB/s on a quiet machine. We don't know why it was so slow, and it is [a known issue](bugs/an-unpacked-log-is-searched-file-by-file.md). No larger size was run.

`BenchmarkOpenPacks` has a day's count of packs, without their files. Loading the manifest took 0.2 s and 70 MB, and for four days 0.8 s and 170 MB. So a start still grows, by the pack, and a month of that load on one disk would need the list to be paged. Saving a day's takes 0.6 s, and is held to 1% of the time, [not counting stalls](bugs/one-slow-save-held-up-deletion.md).

`BenchmarkPacking` gave 0.47 core on the busy machine. We then reused the packer's memory and handed each table straight to the indexer, and did not measure those apart. The janitor at first checked every packed file for each two that it deleted, which was 58% of a migration's CPU.

## Tests

The simulator's disk has packs only for repair to copy, since nothing else can tell them from the log. So the real store carries the rest: `TestAPowerCutAtAnyStepOfPackingLosesNothing` opens a copy of the disk from before each write, and chaos and the audit run with `--pack-after 4s`. Mutant 11k copies a pack past a closed end, and 3x to 3z keep a wrong head. No mutant drops the log before its pack is synced.

## What is left

| | done when |
| --- | --- |
| Namespaces: floors, quotas, classes; exact heads; trim and delete | the known issue of a tenant that fills the disks is closed; `shardmap/authors.go` and `node/limit.go` are deleted |
| Listing, and seeking by time | on every API |
| The archive, then restoring from it | a replaced node is whole in five minutes |

### Namespaces, streams and watches

- `tideline namespace set PREFIX` changes the map, and the longest prefix wins. A shard has a floor for each namespace, which moves by a record, on the map's age. The horizon is the lowest of them.
- About five classes of retention decide only which of a cut's packs a record goes in. The format already allows a pack to have some of its cut's records. An unfiltered read then merges the classes.
- `Trim` and `Delete` are conditional, idempotent records of their stream. Reads obey them at once, and a purge rewrites the packs concerned within a stated time.
- A watch says resync only if a record after its cursor that it would have matched is gone. For a stream, its extents decide that exactly.
- A version stays the last event's cursor. Dense numbers can be derived from the extents' counts, and must not be written into records, or every append to a cold stream would wait for a look-up.

### The archive

One home uploads each pack and table under a name with its digest, and an `Archived` record commits that, so sealing fences it. No two puts ever race for a key: in SeaweedFS such puts waited up to 20 s. A disk gives up an archived pack only under `--local`, and after another node has read the object back. What is archived stays in `Held`, so that a bucket which is down gives `Unavailable` and never `Lost`.

### Traps

- **Heads that outlive their events are state.** Today's tables forget what is below every pack, and may have dropped records. Such heads must be taken from committed stretches before a pack goes, be copied by repair, count towards a home's completeness, and respect forks (`shardlog/fork.go`).
- **A listing must not show a stream whose only event was dropped.** A stream that is written all the time has 3,000 extents a day.
- **An archived pack frees another home's by range,** since their packs differ. Archive only committed stretches.
- **An unfiltered read holds a whole pack in memory.** The cache has 256 MiB, so more than about 30 shards that are read from packs at once evict each other.
