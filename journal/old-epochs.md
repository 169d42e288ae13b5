# Making old epochs cheap

**What holds now:** the map has only a shard's newest epochs, and [checkpoints have the rest](#out-of-the-map).

An independent review founded a cluster with a noisy day's closed epochs: 3,400 in each of 256 shards, or 870,000.
A planned restart then made appends wait 34 times as long as on a new cluster, and the nodes took 10 times the memory.
The aim is 1.5 times for each. The review's epochs were empty, and real ones hold records, so storage pays for them too.

All figures here are from a shared machine, and from one run unless two are given.

## Measuring it

`make measure WHAT=epochs` writes three data directories in which each closed epoch has one event, through the exported packages and with no hook in the product.
It runs `workloads/limits/big-map.json` on that cluster and on a new one at the same time. Then it times a restart, reads every old event back, and checks its epoch.
Our runs had `GOMAXPROCS=2`.

With the records there, the code as it was **did not start**: after 140 s it had no leader, and each node took a whole core and 1.2 GB.
The map took 80 MB, and building it by 3,400 commands took two minutes. So the figures from before are for a tenth as many (`-epochs 340`):

| before | new cluster | 87,040 closed epochs |
| --- | --- | --- |
| longest wait at the planned restart | 17 ms | 323 ms |
| p99 of the whole run | 7 ms | 61 ms |
| memory of three nodes | 460 MB | 1,392 MB |
| a restart, until every shard is served | 0.2 s | 3.0 s |
| the map, encoded | 33 kB | 7.9 MB |

A fifth of a node's CPU went on repair asking the disk what each epoch held.

## The map

The map listed every retained epoch whole, with its replicas, at 92 bytes each. Every close copied its shard's list, and every look-up walked it.

Closed epochs could have moved out of the map. But a closed end is what hides the stray records of a node that returns, so it must stay in the one linearizable place.
So they stay, packed (`shardmap/block.go`). All but a shard's newest four keep only their number, length, writer and reason, as varints in blocks of 128 that successive maps share.
That leaves the model in `internal/model/recovery` unchanged. It also means that **the map still grows with the number of epochs**, at about 5 bytes each, or 18 times more slowly.
The measurement's epochs have one record each and take 4 bytes: 3.5 MB in all, where they took 80.

Repair remembers which closed records it has found on the disk, and looks at no more than 64 epochs of a shard at a time.

A node that restarts is sent the whole map, which is encoded and decoded in turns. Those took 57 to 76 ms, mostly in reflection and in a buffer that kept growing.
Now blocks encode themselves, into a buffer of the right size. Encoding takes 12 ms and not 29, and decoding 10 ms and not 23. In one traced run, the longest turn at the restart was then 31 ms.

### Out of the map

Packing left the map growing with the noise, on every node. We had been wrong that a closed end must stay in the linearizable place. It must be *decided* there. Once it is, it never changes, so any durable copy will do.

| where else | verdict |
| --- | --- |
| Truncate each disk at the closed end, and let the map forget | Not built. A node that returns after the map has forgotten can't tell its strays from its good records, and would have to drop them all. |
| A record in the shard's own log, chained to the one before | Not built. Finding an old epoch would take reads, and one lost record would hide all history before it. |
| **The shard's checkpoint** | Built. A checkpoint is already copied to every home and repaired, and retention already depends on it. |

A replica notes the epoch of each record that it applies, so its index can hold nothing but committed positions. The map drops a block of segments once every replica that is taking records has a checkpoint past it.
A node that is further behind than that gets a peer's checkpoint, as it does when it is behind the horizon.

The model had the rule first: `make model SEARCHES=forgetting` is safe in 70 million states with three nodes, and its two mutants are caught. A search with four nodes was stopped unfinished, and is not kept.

We first waited for every replica. A story showed that a dead third node keeps its place on three nodes, so that the map would never have forgotten anything.

**The cost:** a shard's checkpoint can no longer be recomputed from its log once five epochs have closed. Before, that was so only once retention had begun. If every copy of it is lost, the shard reports the loss of the records before the map's first segment.

An independent review found that cost higher than it had to be, in two ways. A replica asked only for a checkpoint that it could replay from, so it reported as lost even the records that a peer's older checkpoint indexed. And a damaged checkpoint was replaced only at the next routine save, up to 30 s later. Now a replica takes any checkpoint that is ahead of it, and one that lacks forgotten epochs is due at once.

## The catalog

Each (shard, epoch) had an entry in a Go map, a segment, a span and a set of ranges, all with pointers.
Now each shard has one sorted list of 32-byte entries without pointers. Only an epoch that lies in several spans has a set of ranges.
A file is also closed once it has 8,192 spans beyond one for each shard. Before, a quiet node could put hundreds of thousands in its active file, whose index is all in memory.

| `BenchmarkOldEpochs`, 870,400 epochs | before | after |
| --- | --- | --- |
| memory for each epoch, once written; after a restart | 277; 219 bytes | 37; 35 bytes |
| `Close` and `Open` | 2.0 s | 0.5 s |
| one garbage collection | 100 ms | 1.4 ms |
| `Held` of every epoch | 1.2 s | 0.06 s |
| the janitor's look for files to drop, at every tick and under the lock that turns share | 13 ms | 0.01 ms |

`BenchmarkSteadyLoad` showed no difference beyond its noise: 0.54 and 0.64 cores before, 0.64 and 0.61 after.
We considered packing the entries as varints, at about 9 bytes each. It would have made every insertion decode a block, and it turned out not to be needed.

## Small is not enough

We expected a catalog of 30 MB to add about that much to a node. It added 180 MB.
To see storage's share alone, we ran the measurement with 870,400 epochs in the log and none in the map, and with the load cut to under 30 s.

| | three nodes | a new cluster beside them |
| --- | --- | --- |
| the small catalog | 800 MB | 251 MB |
| tried and undone: tune the heap only after the disk is loaded | 1,047 MB | 244 MB |
| `Open` and the scrub reuse their buffers | 548 MB | 245 MB |
| tried again on top of that, and undone: tune the heap later | 579 MB | 237 MB |
| no pages are made ready in a process's first two seconds | 437 MB | 222 MB |
| a quiet node's garbage follows only the memory that has pointers | 370 MB | 229 MB |
| the same, with the workload at its full 190 s | 465 MB | 427 MB |

Package `memory` takes any burst of allocation for a heavy load. It makes pages ready for the next second, and those are never given back.
Our first guess was that the burst was the loading of the disk. A profile showed a second one: the scrub, which starts two seconds later, allocated 276 bytes for each epoch.
In the last run, the longest wait at the planned restart was 11 ms against 8, and a restart took 0.6 s against 0.3.

The ratio depends on the length of the run, since a new cluster grows for its first minutes. In the shortest runs it is still 1.6.

## The map and the log together

These are all the runs of `make measure WHAT=epochs` that were left to finish. The machine was shared and busy, with a load of 20 to 60 on 32 cores.

| old against new | longest wait at the planned restart | memory of three nodes |
| --- | --- | --- |
| the packed map | 46 against 39 ms | 866 against 425 MB, 2.0 times |
| the same, with 35 s of load | 103 against 45 ms | 815 against 280 MB, 2.9 times |
| checkpoints up to date, the faster encoding, and one burst is not a load | 186 against 10 ms | 695 against 247 MB, 2.8 times |
| a starting process collects as a quiet one does; 16 s of load | 23 against 46 ms | 440 against 263 MB, 1.7 times |
| the same, at full length | 148 against 28 ms | 477 against 248 MB, 1.9 times |
| the same, and repair's scan allocates less | 33 against 34 ms | 427 against 248 MB, 1.7 times |

**The aim of 1.5 times is not met.** We have not found what causes the long waits. The short run that we traced after the encoding was mended didn't have one.

Three things made the old nodes large:

- The measurement itself. It stopped the old cluster while many checkpoints were from the middle of their replay, so each start replayed about a quarter of the log. It now waits 40 s and not 10.
- Package `memory` took a tenth of a second of allocation for a lasting load, so encoding the map for a peer cost a node about 100 MB for good. Now it goes by the least of three checks.
  The new cluster gained more from that than the old one, going from 425 to 247 MB, which made the ratio worse.
- Nothing was collected in a process's first two seconds, and a restarted node reached 346 MB. Now it reaches about 150.

What remains is about 50 MB for each node, over a new one's 80: 30 MB of catalog, and the map both decoded and encoded. So the ratio may need the varints in the catalog after all.
A status lists 128 epochs of each shard, which takes 5 MB and about 12 ms of a turn. We left that, since the bench's count of copies reads those epochs.

## The largest checkpoint

`make measure WHAT=checkpoint` starts three nodes whose one shard has 64,000 registrations and 1.6 million idempotency keys.
It asks each node for its status every 2 ms. A status is made in a turn, so the longest wait for one is about the longest turn.
Two runs with `GOMAXPROCS=3`, while checkpoints were encoded and decoded in turns:

| | longest pause of any node | longest append | epoch changes |
| --- | --- | --- | --- |
| each node saves it | 41; 39 ms | 33; 50 ms | 0; 0 |
| a node restarts, and restores it | 162; 190 ms | 154; 135 ms | 1; 1 |
| a node with an empty disk is sent it | 224; 374 ms | 141; 166 ms | 2; 2 |

The checkpoint takes 52 MB. These figures are noisy: over five more runs, saving paused a node for 34 to 180 ms, and the empty node paused for 99 to 812 ms.
The worst of those came after we had stopped making pages ready at the start, so we ran three pairs side by side.
The empty node paused for 651, 164 and 98 ms with that change, and for 124, 274 and 520 ms without it, which shows no effect.

### Out of the turns, and out of the rounds

Checkpoints are now encoded and decoded in the background, and the bulk lane is read by a goroutine of its own. Sending was already left to the poller's couriers.
We expected that to be enough. But nodes still paused with no long turn, and the runtime's counters showed the collector stopping the world for 50 to 201 ms.
Go can't interrupt a copy, and 52 MB copied into fresh pages takes that long. A collection is likeliest just then, since the copy's buffer has made the heap jump.
So each large copy now goes into a buffer whose pages were first touched in a loop, which can be interrupted (package `pages`).
We considered sending the checkpoint as a list of pieces. That would have changed its format and the protocol, and still left the pieces to be joined.

| | longest pause of any node in any phase, in each run |
| --- | --- |
| encoded and decoded in the background | 352, 111, 92 ms |
| and the bulk lane out of the rounds | 65, 216 ms |
| and pages touched first | 21, 25, 21, **62**, 17, 19, 17, 19, 20, **85**, 21 ms |
| and a new writer's leases made at their full size | 15, 41, 33, 21, **58** ms |

The machine was shared, and busier in the first two rows (a load of 35 to 65) than in the last two (7 to 40).
In the runs in bold, the node that the measurement kills was the writer. (For the first of them we infer that from the epochs' reasons.)
Its successor starts 64,000 leases in one turn, which took 82 ms in a benchmark and now takes 49. That is still close to the timeout.
The measurement now prints each epoch change's reason. In the runs that also print the writer, every change follows from a kill, and none from a false alarm.

Two costs of keys remain in turns. A generation of keys is one slice, and growing it copies it. The measurement puts all 1.6 million in one generation,
and its first replay, which it doesn't time, had turns of up to 479 ms. And its appends have no keys, so it leaves out the index of keys that a new writer builds at its first look-up. `BenchmarkKeys` gives 13 ms for that, with 710,000 keys.

## Packing the catalog after all

With 870,000 epochs the catalog was the largest part of what an old node had over a new one. Now all but a shard's newest entries are packed, 32 to a block,
as varints of their differences (`storage/entrylist.go`). One block of each shard is unpacked at a time, and takes any changes, so an append decodes nothing.
The figures in this section and the next three were taken with `GOMAXPROCS=4`, at a load of 35 to 80 on 32 cores, and before and after in turn.

| `BenchmarkOldEpochs`, 870,400 epochs | before | after |
| --- | --- | --- |
| memory for each epoch, once written; after a restart | 37; 35 bytes | 14; 11 bytes |
| `Close` and `Open`, over several runs | 0.3 to 0.5 s | 0.5 to 1.1 s |
| `Held` of every epoch | 0.08 s | 0.15 s |
| `BenchmarkSteadyLoad`, three runs | 0.49, 0.48, 0.50 cores | 0.50, 0.48, 0.46 cores |

A restart is slower, partly because files are loaded eight at a time, so their entries arrive out of order and blocks are packed again.
With this alone, `make measure WHAT=epochs` gave 404 against 259 MB, or 1.56 times.

### With 50,000 files

When a log is over `--max-bytes`, the janitor works out which files to give up. `BenchmarkMeasure` does that for 50,000 files of 64 shards, while another goroutine asks what each shard holds.
It **did not block turns or syncs**. It is long only while the log is far over its limit, and it takes the catalog's lock for one shard at a time.
But the first packed list made two walks much slower, and the benchmark showed them:

| | before | packed | now |
| --- | --- | --- | --- |
| measuring, one file over the limit | 4 to 8 ms | 6 ms | 6 ms |
| measuring, at twice the limit | 1.0 s | 5.8 s | 1.5 s |
| the longest wait to ask about all 64 shards, with half of the log below its floors (median of eight) | 8 ms | 18 ms, once the rest was mended | 11 ms |
| taking one file's entries out, as when it is closed or dropped | 10 to 16 ms | 217 ms | 0.06 ms |

Taking a file's entries out added up each of their epochs again, from all of its files. Now it looks only at the neighbouring entries.
Measuring went back to an epoch's first block for every file, and no longer does. It also lets go of the lock after every 256 spans.

## The long waits at a planned restart

We traced the nodes through four planned restarts with 870,000 epochs in the map. Appends waited at most 55, 24, 40 and 335 ms, against 22 to 30 on the new cluster.
In the last, the restarted node and both of its peers had about a dozen turns of 20 to 70 ms within a second. Most of their samples were in encoding or decoding the whole map.
A node that is behind asks its peers, each encodes its newest map (`onAsk`), and the asker decodes every answer before it looks at the version (`onStanding`).
The map keeps changing while shards move back, so this repeats, and no encoding is used twice. The cost follows the size of the map, and not the catalog.

Apart from that, for about 27 s after a start each node had a turn of 8 to 25 ms every half second. That is repair asking what 64 epochs of each shard hold.

## A new writer's leases

`BenchmarkNewWriter` starts 64,000 leases. The time went on sorting registrations through their pointers, and on a map keyed by two strings.

| | |
| --- | --- |
| before | 41 to 44 ms |
| leases found by incarnation, and a sort of (incarnation, pointer) pairs | 22 ms |
| tried and undone: sort the bare numbers, and place each lease through the map | 31 ms |
| the table keeps its registrations in order of incarnation (`registry/agelist.go`) | 11 ms |

That order costs every replica 16 to 32 bytes for each registration. Taking them in order of name would have needed no list, but would have changed the order of expiries.
Adopting the last writer's timers uses the same index, and went from 7 ms to 1.5.

## A large generation of keys

A generation is now a list of chunks of 65,536 keys, each with its own index, so growth copies or indexes 2 MB at most. Checkpoints have the same bytes.
With only that, a new writer's first look-up among 1.6 million keys took 24 to 95 ms. So every replica now indexes a chunk once it is full.
At worst a new writer still indexes nine chunks that are nearly full, which is fewer keys than the 710,000 below took 10 ms for.

| | before | after |
| --- | --- | --- |
| `BenchmarkLargestGeneration`: the longest that one of 1.6 million keys took, in six runs | 115 to 355 ms | 4 to 15 ms |
| a writer's mean time for each of them | 0.7 µs | 2.3 µs |
| `BenchmarkKeys`, 710,000 keys: a new writer's first look-up | 10 ms | 1.3 ms |
| a look-up that misses | 1.0 µs | 2.1 µs |
| memory for each key on a follower | 35 bytes | 47 bytes, as on the writer |
| encoding; decoding, neither in a turn | 3; 4 ms | 11; 16 ms |

A shard that takes under 4,300 keys a second never fills a chunk, and pays only for one more copy when it is encoded.
In one run of `make measure WHAT=checkpoint` the writer was killed twice, and the longest pause of any node was 25 ms.

## The packed catalog, with old epochs out of the map

Two runs of `make measure WHAT=epochs` side by side, with `GOMAXPROCS=2` and a load of about 35. The cluster was still founded with every epoch in its map.

| old against new | longest wait at the planned restart | memory of three nodes | a restart, until every shard is served |
| --- | --- | --- | --- |
| first run | 21 against 50 ms | 401 against 269 MB, 1.49 times | 1.2 against 0.25 s |
| second run | 17 against 23 ms | 388 against 277 MB, 1.40 times | 1.2 against 0.17 s |
