# Where the time goes: appends mostly wait for a turn, and a failover for a timeout and a rush

This is the table to read before choosing what to speed up.

## With a pacing that was taken out again

The poller is now as in the older table, further down.

This is one run of `silent.json` at e114da9b, with [turns that set the pace](pacing-by-need.md) and recycled log files. That entry has the other runs, which were all slower. The host withheld nothing. Times are means in ms.

| stage | median | slowest 1% | median at 6025aa12 |
| --- | --- | --- | --- |
| The generator | 0.68 | 1.54 | 0.53 |
| The client, until a node reads it | 1.03 | 3.79 | 1.76 |
| The inbox | 0.95 | **7.18** | 1.43 |
| The writer's turn | 0.21 | 1.57 | 0.27 |
| The link, and the replica's turn | 1.34 | 2.77 | 1.52 |
| The previous sync | 0.39 | 0.46 | 0.38 |
| Write and sync | 0.78 | 0.94 | 1.11 |
| From the sync to a turn | 0.54 | 0.73 | 0.78 |
| The link, and the writer's turn | 1.52 | **5.24** | 1.94 |
| Apply, until the answer is written | 1.33 | **7.10** | 2.58 |
| The socket, and the client | 0.43 | 0.89 | 0.36 |
| All, against a limit of about 1 | 9.2 | 32.2 | 12.7 |

One node's protocol thread spent 40% of its time in turns, 35% on sockets or looking for work there, 24% waiting for a CPU and 1% asleep. The nodes used 10.3 cores and the clients 14.6, and 6.3 were idle.
The silent node was suspected after 39 ms, the new epoch began at 53, and the longest append wait was 111 ms.

**The hand-overs still take 6.7 ms, and gaps of 0.5 ms explain under 2 of them.** Most of the rest is waiting for a CPU, on a machine that the generator shares. Less CPU for each packet, on both sides, would gain more than a quicker pace.

## At the start

The rest is of 6025aa12, before any speed work since 0.4.0.

**Method.** `tideline bench workloads/silent.json --brief`: Harborline's full load on five nodes, with the generator on the same 32-thread virtual machine. The busiest node goes silent. The stages come from [stamps](stamps.md) on 11,450 appends, and the threads' shares from the kernel's `schedstat`.
Six runs alternated with six of 0.4.0's nodes under the same bench. The host withheld up to 5.8 cores. **Only the run below lost under half a core, so the table rests on one run.** Separate machines were not used.

## The table

| | measured, ms | limit, ms | how the limit was counted |
| --- | --- | --- | --- |
| A calm append: the median, and the slowest 1% | 12.7, 35.6 | about 1 | One sync of 0.25 to 0.45 ms, and four wake-ups of 0.1. The bare fsync's p99 was 0.7. |
| The longest append wait when the node goes silent | 88 | about 28 | A timeout of 20, which a silent node needs to be told from a late one. Then 1 each to seal, to commit the close and to append again, and 5 for four nodes to work off the 700 appends that were held. |

**A calm append,** as means in ms:

| stage | kind | median | slowest 1% |
| --- | --- | --- | --- |
| The generator | waiting | 0.53 | 0.89 |
| The client, until a node reads it | waiting for a socket thread's round | 1.76 | 2.64 |
| The inbox | waiting for the protocol thread | 1.43 | **8.09** |
| The writer's turn | computing | 0.27 | 1.98 |
| The link, and the replica's turn | sending, and waiting for a turn | 1.52 | 2.99 |
| The previous sync | waiting for the disk | 0.38 | 0.48 |
| Write and sync | disk | 1.11 | 2.09 |
| From the sync to a turn | waiting for a turn | 0.78 | 2.48 |
| The link, and the writer's turn | sending, and waiting for a turn | 1.94 | **5.47** |
| Apply, until the answer is written | waiting for a socket thread's round | 2.58 | **7.73** |
| The socket, and the client | sending | 0.36 | 0.70 |

**The failover,** in ms after the fault, for the 51 shards that moved:

| phase | half | 90% | last |
| --- | --- | --- | --- |
| The node is suspected | 45 | 46 | 46 |
| The seal begins | 48 | 50 | 51 |
| The tail is safe | 52 | 55 | 57 |
| The close is proposed | 54 | 57 | 57 |
| It reaches the leader | 56 | 59 | 59 |
| The new epoch begins | 66 | 69 | 70 |
| The first held append is acknowledged | 83 | 94 | 100 |
| All held appends are | 108 | 126 | 129 |

The held appends include those that fell due up to the new epoch, so the last ends later than the longest wait is long.

**What the nodes' threads did,** in % of their time:

| threads | computing | sending and reading | waiting for a CPU | idle |
| --- | --- | --- | --- | --- |
| Protocol, when calm, from least to most of the five nodes | 37 to 42 | 14 to 16 | 18 to 21 | 24 to 29 |
| Protocol, on the new writers, up to the 90% | 48 | 13 | 19 | 20 |
| Sockets and links, on the new writers, up to the 90% (4.9 a node) | 0 | 29 | 13 | 57 |

Beside those, each node's log was in a write or a sync for 53 to 66% of the time, 1.1 ms at a go. The nodes used 9.4 cores, 5.5 of them in the kernel, and the clients 14.4. Another 7.3 were idle.

**Why the last were last.** No machine was. The four new writers ended within 3 ms of each other, though they took from 6 to 17 shards and from 274 to 718 held appends. The long tail, from 90% to the last, is 3 ms. The slowest 1% of calm appends were uneven: two writers had 81 of the 115.

## What follows

- **The nodes mostly wait, so the coordination must change.** Of a calm append's 12.7 ms, the disk has 1.5, and the rest is nearly all six hand-overs between paced threads. A protocol thread is idle for a quarter of its time, and ready without a CPU for a fifth, beside idle cores.
- **A failover has three parts of like size.** Suspicion takes 45 ms, the change of epoch 21, and answering the held appends 42 more for the median shard. Each alone uses up most of the aim of 50.
- Spreading or repeating slow work would gain nothing here.

## Beside 0.4.0

The host's steal decides these figures, so they show neither a gain nor a loss. Each build's first run is left out, and the rest are in the order of their steal.

| build | cores stolen | calm p50 / p99, ms | longest append wait, ms | server cores |
| --- | --- | --- | --- | --- |
| 6025aa12 | 0.2 | 12.7 / 29 | 88 | 9.4 |
| 0.4.0 | 0.6 | 16.9 / 44 | 173 | 9.5 |
| 6025aa12 | 0.8 | 13.4 / 29 | 121 | 9.4 |
| 0.4.0 | 1.2 | 17.3 / 39 | 158 | 9.4 |
| 0.4.0 | 2.2 | 17.9 / 41 | 107 | 9.2 |
| 6025aa12 | 3.0 | 29.1 / 76 | 221 | 9.3 |
| 6025aa12 | 3.5 | 26.2 / 87 | 193 | 9.3 |
| 0.4.0 | 4.2 | 30.6 / 92 | 530 | 9.3 |
| 6025aa12 | 5.0 | 43.3 / 105 | 255 | 9.1 |
| 0.4.0 | 5.8 | 36.1 / 137 | 508 | 9.0 |

The medians of the longest wait are 193 ms and, for 0.4.0, 173. No run had a violation, a false alarm or a lost lease.

After [the cut of the node](cutting-the-node.md), 783e760e had a quieter host, with 0.2 to 1.4 cores stolen. These are the medians and ranges of four runs each, in turn, with `--no-stamps`:

| build | calm p50, ms | calm p99, ms | longest append wait, ms | server cores |
| --- | --- | --- | --- | --- |
| 0.4.0 | 14.4 (12.8 to 15.7) | 31 (27 to 36) | 106 (97 to 115) | 9.7 |
| 783e760e | 13.5 (12.3 to 16.7) | 31 (27 to 34) | 113 (102 to 130) | 9.7 |

`failover.json` ran three times at aedd9477, with no violation and no lost lease in 21 million appends each. The host withheld 2.9 to 5.8 cores, and the silent node's longest waits were 197, 754 and 213 ms. The third run's calm p99 was 3.2 s, which was not traced, and 0.4.0 was not run beside them.
