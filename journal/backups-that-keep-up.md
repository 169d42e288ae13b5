# A backup reads ahead, in the command's own process

**Problem.** A backup had one read of 256 KiB in flight for the whole cluster, and made at least 32 for each shard. A review measured 19 MiB/s on loopback and 4 with 30 ms between zones, and Harborline writes 50. The command also had one node make the backup, so a rolling restart threw it away.

## Options

| option | outcome |
| --- | --- |
| Copy several shards side by side, and mix their pages in the file | Not built. A restore tells rounds apart by the order of shards, and a cluster with few shards would gain little. |
| Resume a node's backup at another node | Not built. The moment's states and the filter of names would have to travel. |
| Keep the file's order, and read the next stretches ahead, in any shard | Chosen. The format is unchanged. With that the command's own session is quick enough, so the second connection to a node was deleted, and failovers come for free. |

The window opens by one read for each answer, up to 16 MiB, and halves when a read takes a second. With a fixed window, a slow link queued reads for 26 s, beyond their timeout.

**A wrong first idea** was that the order of reads can't matter, since the backup is of one moment. But of a stream's removed events only the last leaves a stub. If an earlier page is read after a removal, and the page with the stub before it, nothing names the stream, and a restore has a hole in it. `readahead.go` has the two rules that close this, and each has a test that fails without it.

## Numbers

Two million events, 664 MiB, in 256 shards of three nodes, with the data in memory. Nodes and command shared 14 threads of a busy machine. Each step includes those above it.

| step | MiB/s |
| --- | --- |
| 0.4.0's command, one run | 79 |
| Reading ahead, and generated encoders | 95 to 124. One thread of zstd was then the limit. |
| zstd's blocks side by side | 160 and 176 |

A restore of that file ran at 130,000 to 180,000 events a second, before and after its decoding was spread over threads. It makes one append for each event from one goroutine, at 2.5 µs or more each. Reaching 500,000 needs a request that carries the events of many streams, each with its time.
