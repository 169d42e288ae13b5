# The last long runs

Other work kept the machine's 32 cores at a load average of 100 to 670, so these runs check answers, and not speed. No failing run was repeated in the hope of a pass.

| run | commit | result |
| --- | --- | --- |
| 50,000 new seeds from 7000001 | [several](#seeds) | Seven failed, for six causes. Four are fixed, and two only delay. |
| `make model`, in three processes | e2716167 | 78 searches were safe, and the 87 that should find a violation did. `lab/model` is the same at dc95598a. |
| `make sweep` | f918ee69 | 38 of 39 cells passed. `5n-3z-load50-stall60s-frozen` is [known to fail](../bugs/reacting-lengthens-waits.md): its longest wait was 2,292 ms, against the control's 1,434. |
| `make chaos FOR=30m`, from seed 303156695 | 1bd0c778 | 23 of 24 seeds passed. [One lost 33 live leases](#chaos). None broke P1 to P5. |
| `make audit`, with its default seed | 1bd0c778 | Every promise was kept, in both runs. |
| `make fuzz`, 10 s each at low priority | 1bd0c778 | All 29 fuzzers passed. |
| `make heuristics` | e2716167 | 160 of 164 were caught. [The other four](#heuristics) have new tests. |
| An hour's [soak](#the-soak) with executions | 2d3205d8 | No violation in 28 million observations. |

## Seeds

| seeds | commit | failed |
| --- | --- | --- |
| 7000001 to 7025000 | 2d3205d8 | 7006395, 7018259, 7024020 |
| to 7030000 | f918ee69 | none |
| to 7035000 | fb88b98a | 7033424 |
| to 7040000 | e00d18b9 | 7036625 |
| to 7045000 | 47ba97bb | 7044713 |
| to 7050000 | cf838e08, with the fix of dc95598a | 7049624 |

The last 45,000 together reached every rare branch, as did the first 5,000. Each of the last four rows found something new, so more seeds would probably find more.

| seed | cause | now |
| --- | --- | --- |
| 7006395, 7018259 | [A shard left a watch of a prefix with some of its credit](../bugs/shard-left-a-prefix-with-its-credit.md), and the watch stopped for good. | Fixed. |
| 7024020 | [A machine with a new disk accepted its own upload](../bugs/new-disk-accepted-its-own-upload.md), from a directory that no other node saw. | Fixed. |
| 7033424 | [Packet loss is remembered too long](../bugs/packet-loss-is-remembered-too-long.md), so shards went home late. | Open. |
| 7036625 | [Two limping voters won elections in turn](../bugs/voters-that-give-way-took-turns.md), and nobody led for 5 s. | Fixed. |
| 7044713 | [A read that stopped early passed over expired events](../bugs/short-page-passed-expired-events.md), which is a wrong answer. | Fixed. |
| 7049624 | An expiry was held in a cluster that the checker takes for calm. | The seed still fails. |

In that last seed, a node was stopped cleanly 0.2 s after the founding, and came back 1.4 s later. The roll counts the time before the founding as an absence. So it had heard that node for under a second between two long absences, which [holds expiry](../../docs/guarantees.md#leases-without-a-linger) for 1.3 s. The checker excuses nothing for a clean stop. The roll should probably count neither kind of absence there. It is [an open bug](../bugs/clean-stop-after-founding-holds-expiry.md).

A seed plays differently after any change of timing, so each fix was also applied alone to the commit at which its seeds failed. They then passed.

On this busy machine one process with 16 workers got 3 to 4 cores, and 16 processes with one worker each got 8. So after the first 5,000, the seeds ran in batches of 100.

## Chaos

Seed 303156705 called over gRPC. It cut no rack, so its nodes had `--away-after=1s`. A shard was down for 5 s, and got a new writer just as all clients were cut off from all nodes for 4.6 s. That writer held the leases for a mass silence. The five losses that the report lists had a TTL of 4 s, and came 6.2 to 6.3 s after the takeover. That fits half a TTL, the hold's limit of 1 s, and a grace of 3 s.

The guarantees let holders lose their leases if they are cut off for longer than `--away-after`, and its default is five minutes. So this schedule asks for more than is promised. But the callers had had their network back for 1.6 s, in which a node was also stopped, and we did not trace why they had not renewed by then. It was [traced later](../bugs/chaos-outlasts-the-hold-on-leases.md).

## Heuristics

These four tests passed with their heuristic switched off. Each heuristic still gains something.

| heuristic | why its test missed it | now |
| --- | --- | --- |
| quiet-handover | A new writer enters its epoch before the store records it, so the push came before the test began to count. | It counts from that earlier moment. |
| election-follows-sync | Elections have become quicker: 1.6 to 2.2 s with it, and 4.5 to 5.5 s without. The limit was 6 s. | The limit is 3.5 s, over twice as many elections. |
| cursor-slack | A watch of a stream no longer resyncs for records that it wouldn't have matched. | The story also watches a prefix of a busy registry. |
| budget | A node that is 20 ms late passed for well once it was idle, and got its shards back anyway. | A second story has delays of 45 and 120 ms. |

On story seeds 0 to 5, all four pass. Without their heuristic the first three fail on all six seeds, and the last on four, the default among them.

## The soak

This was `workloads/executions.json` for 60 minutes, with a retention of 4 minutes and the replays of `soak.json`, at `--scale 0.02` and with `--pack-after 30s`. Five nodes and the bench shared four cores and a real disk. There was no archive, no TLS and no fault.

All 10,797,405 appends and 1,079,469 steps were acknowledged, and no live lease was lost. The nodes packed 13.8 GB, and held 1.4 GB at a time. Other work starved the cores and the disk, so there were 570 changes of epoch, and one append waited 7.3 s. The generator's own lag had a p99 of 3.2 s.

| mean for a node | minutes 5 to 14 | to 29 | to 44 | to 59 |
| --- | --- | --- | --- | --- |
| anonymous memory, MiB | 233 | 231 | 235 | 233 |
| descriptors | 291 | 217 | 226 | 224 |
| goroutines | 78 | 78 | 78 | 78 |
| threads | 22 | 22 | 22 | 22 |
| files | 975 | 960 | 966 | 975 |
| packs and their tables, MiB | 269 | 262 | 258 | 260 |
| log, MiB | 17 | 13 | 16 | 14 |
| Raft's files, MiB | 2.4 | 3.5 | 3.4 | 3.5 |

**One node's live heap grew**, from 36 MB at minute 20 to 55 MB at minute 55. The profile points to the heads of new streams and their names. A replica keeps 4,096 of those, and the run made only 1,400 streams in each shard, so it did not show them being dropped. The tables on disk had 3.5 MB at the end. They keep a head for 30 days, so that forgetting didn't turn over either.

## `EXPIRED` with a node dead

[An independent review](../reviews/recovery-and-unheard-leases.md#expired-by-grpc-with-a-node-dead) saw the latest `EXPIRED` of a run come later than at b18acb5, in six pairs of six. Each build had its own bench there.

Here one gRPC client drove b18acb5 and 2d3205d8 at the same time, on the same two cores, with the same schedule. Each had five nodes, 32 shards and 100 steady leases of 10 s, and 2.6 more were abandoned each second. After 75 s a node was killed, and it was started 15 s later.

| seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the median held lease expired, in s after the kill: b18acb5 | 26.8 | 27.0 | 26.4 | 26.8 | 26.2 | 27.3 | 26.2 | 25.6 |
| now | 26.1 | 25.6 | 26.3 | 27.0 | 25.4 | 27.1 | 25.5 | 25.7 |
| the latest of them, in s after its TTL: b18acb5 | 23.5 | 25.5 | 26.2 | 21.9 | 22.8 | 26.7 | 24.2 | 25.7 |
| now | 23.6 | 22.3 | 25.4 | 25.0 | 22.1 | 24.6 | 23.7 | 24.7 |
| the median lease that wasn't held, in ms after its TTL: b18acb5 | 110 | 104 | 108 | 104 | 111 | 101 | 87 | 90 |
| now | 121 | 112 | 117 | 110 | 129 | 122 | 99 | 94 |

**The difference of seconds did not repeat.** The new build was the earlier in six pairs of eight, and the code that moves an expiry's deadline has the same rule in both.

- Held leases expire together, one TTL after the node is back. So a run's latest figure is that of the lease which was nearest to its end when its writer died. That is chance, and here moved the figure by up to 5 s in one build. It fits the review's five small differences: its figures of 40.5 to 45.3 s are 35 s of absence and one TTL, less that chance.
- A new load is taken for a crowd, which made expiries 34 to 40 s late in the first minute of every run, in both builds. The review's second row killed the node inside that minute, so the two holds overlapped. That may explain its 43.9 s, which we did not stage again.
- With seed 7, the new build held five later leases until 35 s after the kill, which was up to 8.6 s after their TTL. We kept no logs, and don't know why.
- An expiry that isn't held came 4 to 21 ms later than before, in all eight pairs. We did not trace that. The promise allows 2 s.
