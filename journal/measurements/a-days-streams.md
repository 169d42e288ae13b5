# First appends with a day's history, before and after the stopgap

`make measure WHAT=day` makes up 50,000 log files with 52 million streams, in about 3 GB, and begins 600 streams a second on three nodes. The nodes and their client shared four cores of a busy machine, at times with a build. The two binaries ran in turn, three times each, with two rounds of 6,000 appends of each kind in a run.

| | before | after |
| --- | --- | --- |
| conditional first appends that failed | 4,690, 4,350; 4,165, 4,064; 4,389, 3,252 | **none** |
| their p50 | 30 s, the deadline | 3.2 to 7.7 ms |
| their p99, first round after the start | 30 s | 1.27, 1.24, 2.00 s |
| their p99, second round | 30 s | 43, 37, 34 ms |
| a plain append's p99 | 3 to 52 ms | 2 to 7 ms |
| cores a node, idle | 0.41, 0.38, 0.44 | 0.27, 0.23, 0.24 |
| memory a node, idle | 1.1 GB | 0.9 to 1.1 GB |
| restart, cold | 9.7, 8.7, 10.0 s | 8.9, 9.4, 9.0 s |

**The cause.** A search for a new stream asked each group's filter, and then visited every span of the group only to find where it ended, under the lock that appends share.

**The stopgap** has two parts, which were not measured apart here. An earlier trial of the first alone had no failures, but a p50 of over 10 s on three cores.

- A group remembers the stretch that it covers, for each shard and epoch. The earlier trial kept one for each shard, which a group with several epochs would have worked out again each time.
- The janitor looks at about a thousand files in a tick, where it walked all of them five times a second. It still walks at each tick while the disk is full or it is rewriting files.

**What is left.** The first searches after a start are slow, probably because they read the filters from the disk and work out each stretch. A search still makes about 290 reads, so 600 a second take half a core on each node. The idle figure includes the scrub, at its least rate. [Packs](../packs.md) are the cure.
