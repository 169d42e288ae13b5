# Packs and the directory share one sorted file format of our own

**Problem.** [Long history](packs.md) needs two immutable files: a cut's records by stream, and a directory of streams that stays cheap at a hundred million. Both will be read from a bucket, and kept there for years. `storage/pack` has them, and its comments have the bytes.

Since this was written, tables are merged by size, their extents may overlap, and expired ones are left out: see [packs](packs.md).

## The directory has extents, not rows

The prototype had a row for each stream, with its first and last offsets and a list of its cuts. A stream that is written all the time then has a row that grows by 1,152 cuts a day, and must be read and rewritten whole. Its merge also let the newer row win, which needs the old row to be looked up when a cut is packed.

Instead there is one small entry for each stream and cut, keyed by name and last offset. A cut's table needs nothing but the cut, and a merge only interleaves. The head is the last entry in the newest table that has the name. Expired entries are folded into one, which keeps the head and the totals. Entries name offsets and not packs, so packs can be merged or rewritten without touching them.

**Rejected: a pointer in each pack to the stream's previous one.** The directory would need only heads, but a replay would walk the chain backwards, one round trip for each pack.

Tables merge by the digits of the count of cuts in base 8. That needs no manifest of levels, and gives every home the same tables.

## Our own blocks, or Pebble's sstables

Both were built. One core of a busy machine, on a cut of 44,000 events and 16 MB in memory, three runs each, in turn (`go test -bench . -cpu 1 ./internal/server/storage/pack`):

| | payloads | own format | sstable |
| --- | --- | --- | --- |
| sort and write, MB/s | random | 404, 513, 527 | 330, 474, 536 |
| | JSON | 314, 362, 410 | 247, 276, 340 |
| size, for each byte of record | random; JSON | 0.97; 0.35 | 1.00; 0.33 |
| open, and read a stream of 240 events, µs | random | 203, 240, 264 | 102, 126, 140 |
| read in order, MB/s | random | 417, 431, 463 | 619, 675, 821 |

We had guessed that a plain format would be faster. **It isn't:** writing is a tie, and the sstable reads up to twice as fast. It does less there, since ours validates each record, builds pages, and reads 64 KiB to open. Taking the digest out of ordinary reads made no difference that the noise let us see. Both are far under what matters: a cold read waits milliseconds for a disk, and the aim for a shard is 200 MB/s.

Our own was chosen for other reasons:

- An archive must be readable for ever, and Pebble supports only a range of its formats. Ours is about 550 lines, with files of format 1 in `testdata`.
- A stream takes two reads by design: the end of the file, and then its blocks together. The prototype needed an adapter that guessed when to read ahead.
- Each checksum is seeded with the file's digest and the block's place, so a range from another object is damage.
- A source's error is never called damage.

## Figures

| | |
| --- | --- |
| sorting and encoding, at a node's 90,000 records a second | 0.06 to 0.10 core |
| directory | 25 bytes a stream |
| keeping a node's 154 directories for a day | 0.006 core |
| the head of a new stream, after a day (4 tables) | 5 reads, 80 µs |
| after four weeks (5 tables, 9.6 million streams in the shard) | 8 reads, 117 µs |

These have no disk in them, and leave out gathering the records from the log. Most of the time to write is cache misses on the records, which are visited in an order other than their own: a plain copy of as many bytes would take about a tenth as long.

A head has no filter in front of it, and decodes whole blocks. At 1,000 new streams a second on a node that is 0.1 core. If it matters, cache the middle level of the index, which would leave one read for each table.

Each fuzzer ran about a minute. `FuzzFile` mends the checksums of what it changes, or it would test only them.
