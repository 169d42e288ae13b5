# The archive, timers and the packages

Each was measured by itself, on a machine that other work shared.

## The archive

`make measure WHAT=archive` archives 1 GB in 16 shards, with three nodes and their client on three shared cores, and the disks in memory. For the bucket, SeaweedFS ran on the same cores, behind a proxy that adds 50 ms to each request (`-archive URL -bucket-delay 50ms`). No hosted S3 has been tried. These are the ranges of three runs with the bucket, and two with a directory.

| | bucket | directory |
| --- | --- | --- |
| Cold replay of 100 events from one pack, p99 | 117 to 120 ms | 10 to 16 ms |
| The same from about 16 packs | 239 to 351 ms | 9 to 20 ms |
| The cluster's CPU during one such replay | 22 to 71 ms, with its idle work meanwhile | 3 to 6 ms |
| A cold shard, read in order | 33 to 36 MB/s | 67 to 94 MB/s |
| Archiving 90,000 events a second, more cores a node | up to 0.05 | 0.12 to 0.13 |
| An empty disk is whole, once all is evicted | 0.3 to 0.5 s | 0.5 to 0.6 s |
| 3,000 new streams a second, p99: conditional / plain | 8 to 39 / 3 to 7 ms | 10 to 56 / 5 to 21 ms |

## Timers

`make measure WHAT=timers` gave these with three nodes, 64 shards and their client on 14 cores, and data in memory. The payloads have 32 bytes, and 10,000 appends a second run beside them.

| | without timers | with a million pending | while that million fires, in 12 s |
| --- | --- | --- | --- |
| An append's p99 | 4.9 ms | 4.3 to 6.6 ms | 8.6 ms |
| A renewal's p99 | 4.7 ms | 4.0 to 5.5 ms | 7.9 ms |
| A node's memory | 89 MB | 350 MB after a restart, and 660 MB after setting them at 46,000 a second | 530 MB |

At 20,000 a second, a watcher had a timer's event 13 ms after its time, and 19 ms at the p99.

## The packages

`make bench-packages` makes single appends of 100 bytes for 10 s, with 2,000 in flight, to 1,000 unevenly used streams. It then reads every one back.

| one process | appends a second, in three runs | its CPU time for each |
| --- | --- | --- |
| Node.js 22 | 57,400, 62,600 and 55,300 | 12 to 13 µs |
| Python 3.12 | 57,500, 52,800 and 39,700 | 13 to 17 µs |

The client and three nodes shared three cores of a busy AMD EPYC. The cluster had 256 shards, no TLS, and its data in memory (`TMPDIR=/dev/shm`).

It also reads a backlog of events of 350 bytes with one watch, while 200 callers in the same process append. These runs had 14 cores of that machine.

| one process | deliveries a second | its appends meanwhile |
| --- | --- | --- |
| Node.js 22 | 130,400, 119,700 | 7,700, 6,800 |
| Python 3.12 | 51,700, 46,800 | 28,100, 29,900 |
