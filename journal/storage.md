# Storage: one log, an index beside each file, one cure for damage

One node's share of Harborline is 90,000 records a second, of 346 payload bytes, in runs of one or two, over about 150 shards.
The goals were 0.35 core and 1.4 disk bytes per payload byte for that; with 20 GB retained, an `Open` well under 2 s and the last 100
events of a cold stream in 20 ms; and a million scattered recent records in 2 s for a reconnect herd.

Numbers are from a 32-core VM with ext4 **without a journal**, shared with other work. Timings moved by half between runs; byte counts didn't.
Disk bytes are what the kernel charges to the process, so on a file system with a journal, expect more. To repeat them:

```
go test ./internal/server/storage -run XXX -bench 'Lone|Steady' -benchtime 10x
go test ./internal/server/storage -run XXX -bench Retained -benchtime 5x -retained-gb 20
```

## Writing

A lone append, written and synced, took 171 µs. Under the steady load, six seconds each, in this order:

| variant | cores | disk bytes per payload byte | syncs/s | µs a sync | Sync p50 / p99, ms |
| --- | --- | --- | --- | --- | --- |
| **paced to 1 ms with `select(2)` (kept)** | 0.68 | 1.29 | 882 | 622 | 1.4 / 5.3 |
| the load and the hand-offs only, nothing written | 0.25 | | | | |
| not paced | 0.72 | 1.42 | 1,925 | 444 | 0.8 / 3.9 |
| paced with `time.Sleep` | 0.49 | 1.25 | 636 | 522 | 1.6 / 3.7 |
| recycled files, writes padded to a page | 0.48 | 1.69 | 905 | 236 | 1.0 / 2.1 |
| preallocated files | 0.52 | 1.29 | 905 | 391 | 1.1 / 3.8 |
| **the first again** | 0.46 | 1.29 | 910 | 330 | 1.0 / 3.5 |
| recycled again | 0.51 | 1.68 | 861 | 400 | 1.3 / 5.1 |

Four more runs of the kept variant took 0.47 to 0.51 cores. Less the benchmark's own 0.25, that is about 0.25 for storage, and 0.43 in the worst run.
A profile agreed, at 0.21: `fdatasync` 0.08, `write` 0.04, indexing 0.03, encoding 0.03, sidecars 0.015, and the rest.

- **Pacing** buys the byte goal and costs some latency. It applies only after a batch of 16 runs or more. `time.Sleep` overshoots a wait of under
  a millisecond (636 syncs a second, not 1,000), hence `select`.
- **Recycling** was expected to win, since overwriting had synced about twice as fast as appending in an earlier test. It did in one run and not in
  the other, and both times it wrote a third more bytes. Our guess is that the kernel dirties a whole large folio of the old file for each small write;
  we didn't confirm it. Dropped, and with it spare files and their accounting. It has [since been built](recycled-log-files.md).
- **Preallocation** made no difference that we could see.
- **Writing sidecars in synced pieces of 256 KB**, so that the log never queues behind 3 MB, gave a p99 of 13.6, 11.6 and 9.0 ms against 15.5, 6.5
  and 14.6, on a busy machine. That shows nothing, so it was dropped. It is worth trying again on a quiet one.

`Append` doesn't wake the writer; `Sync` does. This was reasoned, not measured: the node queues many runs and then syncs, and a writer woken by the first
would spend a sync on that run alone.

## Reading

A file's index has a *span* for each stretch of consecutive offsets of a shard. Only the list of spans stays in memory. The sidecar has, for each span,
locations in offset order (12 bytes a record) and sorted name hashes (8 bytes), in checksummed blocks of 128. A record's own checksum is in its location,
so one record is verified without reading its batch. A Bloom filter for each file would spare most look-ups, but it grows with the streams retained.

| | 4 GB, a file at a time | 4 GB, 16 at a time | 20 GB, 16 at a time |
| --- | --- | --- | --- |
| `Close` and `Open`, cached or not | 19 ms | 18 ms | 51 ms |
| last 100 events of a stream, cached | 1.3 ms | 1.6 ms | 0.9 ms |
| the same, page cache dropped | 23.7 ms | 9.6 ms | 11.8 ms |
| a stream with no events (every file is asked), cached | 0.7 ms | 0.7 ms | 11 ms |
| the same, page cache dropped | 9.0 ms | 4.5 ms | **70 ms** |
| herd: 20,000 streams, 50 events each, records a second | 810,000 | 785,000 | 845,000 |

The first version missed the goal with a cold cache, because it waited for the disk at each file in turn. Now a filtered read whose spans prove slow and
nearly empty searches the next 16 at once. **Still missed:** a stream so rare that all of 20 GB must be asked, with no index cached. That run was on a busy
machine and is three times what 4 GB predicts; we don't know why.

The herd is bound by `pread`, which is over half of the readers' CPU. Files were not mapped then, so that tests could inject faults into every read; [herd.md](herd.md) changed that.

## Damage

Marking damaged runs one at a time would need run boundaries in the index, a list of holes kept on disk, and separate paths for a bad record, a bad sidecar,
a short file and a missing one. Instead all of them lead to one step: scan the file, and take the batches that check out as its index. The price is that a
flipped bit costs its batch (about 90 records under load, 1 MB at most unless one run is larger) and a scan of one file. The sidecar records how many bytes
were intact, so the scrub tells old damage from new, and notices when a file that was unreadable has come back.

## What the tests found

- `TestFailureOfEveryWrite` fails each write in turn. It passed at first, then failed 4 times in 24 when repeated on a busy machine: a batch was counted
  after `Fail`. When a write to another file failed, a batch already under way still finished and was confirmed. `TestNothingIsConfirmedAfterAFailure` forces
  that order. Confirming a batch now takes the same lock as failing.
- Found by reading, not by a test: Raft items were first checked only for consecutive keys. If Pebble lost a replacement but kept a later item, the keys could
  line up into a log that never existed. Each item's checksum is now seeded with the one before.
- The crash and damage tests passed on their first run, which proves little, so we broke the code in ten ways: no sync of the log, of a new file's name, of a
  replaced file, of its name, of a new directory, of what `Open` finds, or of Raft items; no record checksum; dropping too much; confirming early. Each was caught.
