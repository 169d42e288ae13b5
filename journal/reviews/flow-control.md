# An independent review of flow control, on real processes

It tried to break [flow control](../flow-control.md) with loads unlike those that it was tuned on. Runs lasted 20 to 45 s, on four cores of a busy machine, with three nodes and links of 100 Mbit/s unless a row says otherwise. Each was run once unless a count is given.

**No append was lost, duplicated, reordered, or stored though refused, and no live lease was lost.** No client or shard was seen to be stuck.

## With `tideline bench`

| load | acknowledged | outcome |
| --- | --- | --- |
| Ten times the usual rate, with a kill, a freeze and a planned stop while nodes ration | 36,812 of 36,812 | The backlog drained at about 1,000 appends a second. |
| The same over gRPC | 25,332 of 37,085 | About 60% of that rate. The rest were refused unsent. |
| Four nodes that ration, with a wrong MTU, a power cut, 5% loss and an empty disk | 26,376 of 26,376 | Calm within 2 s of the backlog's end. |
| One hot stream, whose writer is stopped and then cut off from clients | 9,666 of 9,666; over gRPC 9,361 of 9,702 | Its writer is called slow, and the shard moves, several times with no fault. |
| A burst of events of 0.5 to 1 MiB | 411 of 475; over gRPC 311 of 478 | No epoch changed. The rest ran out of time. |
| A calm cluster with a zone 80 ms away, at 200 Mbit/s | 3,018 of 3,018 | It never rationed. |
| Syncs of 1 s on all disks, a burst and reconnections, with no limit on links | 19,365 of 19,365 | Calm 4 s after the disks recovered. |
| Syncs of 300 ms, and of 1 s, on all disks at 6 MB/s | all | Waits of 13 s, as at b18acb5. At 300 ms it took 92 appends a second, against 165. |

The first two runs, and the four with a hot stream or large events, still had a shrinking backlog at their end, so they don't show the return to calm.

## With a program that keeps a ledger

The bench sends no batches, so a separate Go program did. It read every stream back, and compared each call's outcome and offset with what was stored. A client with one-byte appends, and clients with leases, ran beside the flood.

| load | acknowledged, refused, unknown | outcome |
| --- | --- | --- |
| Mixed sizes, deadlines from 250 ms, a connection closed every 300 ms, 200 Mbit/s | 5,935, 12,022, 208 | 21 MiB/s throughout. The small client waited about 0.3 s. |
| The same with a kill, a freeze and a planned stop | 5,072, 12,060, 295 | It waited at most 1.4 s. |
| 30 clients with events of 200 bytes, 20 Mbit/s | 365,551, 0, 0 | It waited about 170 ms. Each node peaked at 95 MB. |
| 8 clients with events of 1 MiB | 227, 0, 0 | It waited 2 to 5 s. |
| 24 clients with batches of 4 MiB, three runs | 56 to 81, 10 to 17, 1 to 12 | It waited up to 29 s. At b18acb5, 19 were acknowledged and 38 unknown. |
| The same at 1 Gbit/s | 332, 0, 0 | It waited up to 4.2 s. |
| Two clients with a batch of 4 MiB every 3 s | 14, 0, 0 | The nodes began to ration 14 times, with links about a fifth used. Waits stayed under 0.7 s. |
| One client behind its own link of 2 to 5 Mbit/s, three runs | 8, 0, 0 | One batch took 21 s, where 7 s would do. |

## Findings

- **Open:** [many batches of 4 MiB on a full link hold up every client](../bugs/large-batches-collapse-a-full-link.md).
- **Fixed:** an append that timed out while it waited for credit said "no answer from" its node. It now says that the node is overloaded. `TestAnAppendThatTimesOutInLineNamesTheOverload` failed first.

**A wrong guess.** The simulator showed clients resending large batches by detours, which was taken for the cause on real processes too. A run without detours showed that it isn't.

**Not checked:** TLS, fairness between tenants, single HTTP and gRPC calls, memory over more than a minute, and the safety of `endWithoutWriter` beyond one run.
