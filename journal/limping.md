# Half-failed machines

**Superseded** by [a rebuilt reaction](reacting.md), since this rule did harm on busy and noisy machines.

## The problem

A machine that died cleanly cost 0.27 s. An independent review on separate machines showed that lesser faults cost far more. A node that was short of CPU caused waits of 5.4 s. One full disk refused 60% of all appends until someone acted. A slow disk made 1,454 epoch changes a minute, and overload set off failovers that fed it.

Two rules were wrong. Only heartbeats were judged, and a limping node still sends them. And a node got all of its work back as soon as it was heard again, however often it had failed.

## The design

- **Work is measured.** Each heartbeat to a partner carries a ping. It is answered as a record is: after a turn, after a sync, and on the replication lane.
- **Nodes are compared.** A node is late when it takes three times as long as the median of the others, and 10 ms more. It is slow after 300 ms of that, if most of its partners agree. When all are equally slow the median is too, so nobody is blamed. That [is not enough for a busy cluster](#a-busy-cluster-collapses).
- **There is one response.** A silent, stuck, full or slow node is relieved of its shards. Slow nodes are relieved only while two thirds of the nodes, rounded down, are left.
- **Work is earned back.** The node must be well for a probation, which is 4 s after a first fault and doubles with each. Its shards then return over 4 s.
- **So detection can be eager.** A false alarm costs one move there and one back. The least timeout fell from 150 to 60 ms. It still grows with the jitter, and to 3 s when most nodes are late.

## Heartbeats alone, against overdue work

We built both. At 4d29667, `--heartbeats-only` ignores the pings and keeps all the rest, probation included. The next commit removes it.
We ran Harborline at scale 0.5 on one machine, which had other work, with each design in turn, three times each.

| fault | figure | heartbeats alone | overdue work |
| --- | --- | --- | --- |
| a node runs 10 ms in every 100 | longest append wait | 292, 259, 267 ms | 112, 103, 88 ms |
| | it got its shards back during the fault | in every run | in none |
| a node runs 15 ms in every 50 | p99 from 2 s on, against calm | 0.83, 5.82, 5.87 times | 1.00, 1.01, 0.90 times |
| two disks take 30 ms to sync | p99 from 2 s on, against calm | 9.99, 7.35, 8.27 times | 1.20, 1.12, 1.11 times |
| | longest append wait | 94, 71, 144 ms | 261, 163, 174 ms |
| none | server cores | 5.6 to 6.0 | 5.5 to 5.8 |

Heartbeats alone notice only a node that stalls for longer than the timeout. They then learn to put up with it, since the timeout grows with its jitter. They never notice a disk.
Overdue work costs a longer single wait with two slow disks, because the epoch changes must use those disks. We kept it, because that cost is paid once and the other lasts as long as the fault.

## What went wrong on the way

- **An idle disk answers at once,** however slow it is. A relieved node has no work, so it looked well, and the nodes that had its work looked slow. Pings now ask for a real sync while any partner is behind or on probation.
- **A node that stopped reading for 66 ms accused all the others,** and was deposed for it. That was a needless failover 82 s into a calm run on separate machines. A node that misses most of the others at once now waits longer.
- **A zone that was only far away counted as slow for ever,** and a shard that slowed its writer was passed round the cluster. [heuristics.md](heuristics.md#faults-that-writing-the-first-tests-found) has these and four more.
- **Giving way could leave no leader.** A limping voter left every election to a voter that was well. In seed 5120, two voters' disks were full and the third had just restarted with an older log, so nobody could win. A limping voter now stands too, after 200 ms.
- **One full disk could still refuse appends,** in two ways: during the election that follows when it is the leader's, and while another node was back but still marked as away. Both came to light only when an independent review stopped `make chaos` and the stories from excusing it.
- **Probation hid a backlog.** A node that returns stays marked as away until it has served its probation, and meanwhile it reported nothing left to copy. Chaos seed 495274444 then found 606 records with two copies in a cluster that had said it was repaired. Such a node now reports a backlog.
- **We expected the median to cover packet loss, and it didn't.** TCP turns loss into long stalls of one connection at a time, so at any moment most nodes are prompt and one is very late. With 5% loss everywhere, five machines made 543 epoch changes in 45 s. A story that models such stalls made 95 to 134.
  Three limits now follow the timeout, which does grow under general loss: the margin for slowness, the wait for a silent control lane, and how long a writer keeps records for a follower.
  Our first fix widened the margin for every delay. Nodes then disagreed about a writer that really stalled, and passed its shards round: 45 to 136 epochs in a story that allows 40. The wider margin now excuses only the delay that a node's own pauses and syncs don't explain. The story of loss makes no epoch change on 20 seeds.
- **We guessed that pushing routes from the leader alone would shorten a failover.** It gave 120 and 154 ms against 153 and 160, which is within the noise, so we dropped it. Detection takes about 63 ms and recovery 10 to 50. The rest is the clients, which all resend at once.
- **Seals waited behind nothing, and that made them slower.** On the control lane they overtook the records that they should follow, so followers had to fetch those. Sending them on the replication lane cut a planned change from about 25 ms to 15.

## On separate machines

Five 2-core virtual machines took 3,600 appends a second and 3,000 leases, with default settings. Each fault lasted 40 to 45 s and ran once, at 99e1385. Every append was acknowledged, no promise broke and no lease was lost.
The bench doesn't know of faults from outside, so the p99 is the median of each second's p99.

| fault | longest wait | p99, and calm | epoch changes | named as |
| --- | --- | --- | --- | --- |
| a full disk | 51 ms | 18, 17 ms | 154 | full disk |
| a disk at 20 IOPS | 45 ms | 16, 18 ms | 153 | slow disk |
| two disks at 100 IOPS | 450 ms | 20, 19 ms | 267 | slow disk and slow network in turn, which we then mended |
| a CPU quota of 10 ms in 100 | 96 ms | 19, 21 ms | 352 | short of CPU |
| the busiest node cut off | 124 ms | 19, 19 ms | 153 | silent |
| **5% loss on one node** | **863 ms** | **32, 18 ms** | 17 | **not named, and not relieved** |
| **5% loss everywhere**, before the fix above | **1,071 ms** | **282, 18 ms** | **543** | |
| **the same after it,** on other machines | **1,201 ms** | **about 290, 22 ms** | **57** | one node as short of CPU |

In the first five, the node had its share back 11 to 13 s after it healed.
After the fix, the start of general loss was still taken for one node's fault. All 57 changes came in its first 12 s, and none in the other 33.
After a power cut from which one machine didn't return, `tideline vouch --yes` took 70 ms (a voter) and 100 ms (another node), and the backlog was through in about a second.

The node with packet loss is a miss that we haven't mended. We think that most of its answers are prompt, so that it is late for less than the quarter of the time that makes a node slow.

### An hour without faults

`workloads/soak.json` ran once at 99e1385 on five virtual machines, at scale 0.5, since the generator's network could carry no more. All 53,998,690 appends were acknowledged, and the longest wait was 416 ms.
It **missed its aim of no epoch change, with 866.** 642 came in 23 s in which the host withheld much of the CPU. The other 224 came from three times that a node heard two or three of its four peers 60 ms late, and was deposed for accusing them.
The rule for a node that hears nobody came later, and covers three of four but not two. We haven't run the hour again. A node's memory rose from 200 MB to between 270 and 320, in steps after the failovers.

This is the price of a 60 ms timeout. Each such alarm costs one move there and one back, and a wait of a little over 100 ms.

## On one machine, at full scale

Five nodes and the generator shared a 32-thread virtual machine (AMD EPYC), with default settings. Each figure is from three runs. Every append was acknowledged, no promise broke, and no live lease was lost.

`workloads/limping.json`, at 08d1ce9. The host withheld 8% of the CPU in the first run.

| event | longest wait (aim 500 ms) | p99 from 2 s on, against calm (aim 1.5) | share back after |
| --- | --- | --- | --- |
| short of CPU | 162, 139, 164 ms | 1.15, 0.93, 0.91 | 10 s |
| slow disk | 137, 120, 118 ms | 1.07, 1.45, 0.88 | not before the next event |
| full disk | 332, 183, 185 ms | 0.74, 1.04, 0.83 | 21 s |
| flapping | 203, 195, 186 ms | 0.95, 1.19, 0.98 | 9 to 10 s |

The first three events hit the same node, so its probation doubled each time. After the slow disk, its shards were still returning when the disk filled, 15 s later. The report counted no return of the flapping node's shards.
The README's figures for the calm between these faults (a p99 of 20 to 38 ms for appends and 24 to 47 ms for deliveries, and 10.1 to 10.3 server cores) were never entered here, and no report was committed. So they can't be traced to a run.

`workloads/failover.json`, with the old code (f6971e2) and the new (a3b9c75) in turn. The host withheld more CPU from the first two old runs than from the others.

| longest wait | old | new | aim |
| --- | --- | --- | --- |
| busiest node silent | 307, 239, 223 ms | 152, **191**, 152 ms | 180 ms |
| leader frozen | 394, 260, 304 ms | 176, 170, 154 ms | 200 ms |
| SIGKILL | 178, 240, 146 ms | **129, 141, 169 ms** | 100 ms |
| SIGTERM | 183, 104, 89 ms | 60, **76, 70 ms** | 60 ms |

The 191 ms came when the node was heard again, and not in its failover. On this machine the longest wait of a calm second is 25 to 110 ms, because the nodes and the generator queue for its CPUs. The clients' rush after a kill queues there too, so the last two aims wait for a cheaper append. Calm p99 (24 to 30 ms) and server cores (10.5) didn't change.

`workloads/squeezed.json --scale 0.6`, at 08d1ce9: the burst made no epoch change, and held 98 to 99% of the best second. But it built no backlog on this machine, so it didn't test the recovery from one.

`workloads/limits/overload.json` with five nodes on two cores, at 08d1ce9, is a real overload. It made no failover, and no epoch change in the burst that overloads it, where it had made 607. It held 90 to 96% of its best second, with waits of up to 4.6 s. Waits were calm 0.1, 0.8 and **2.9 s** after the backlog.
Before that, in the smaller burst, the first balancing by load made **3 to 7** epoch changes, so the run as a whole is not free of epoch changes.

`make sim-flap HOURS=8` ended with 67 epoch changes in 32 shards, and a map of 12 KB.

## A busy cluster collapses

An independent review ran Harborline at bbc4ec4 on five 4-core virtual machines, which at scale 1 were about three quarters busy, tunnels included. No promise broke and no lease was lost, but **relieving slow nodes made the cluster much worse than it had been.**

| scale, and fault | build | longest append wait in each run | epoch changes |
| --- | --- | --- | --- |
| 0.75, none | bbc4ec4 | 162 ms | 3 |
| 0.75, the busiest node frozen for 15 s | bbc4ec4 | **5.4 s, 5.7 s** | 1,617, 1,281 |
| | the same, never calling a node slow | 447 ms | 360 |
| 1, none | bbc4ec4 | **25.7 s,** 1.6 s, **22.3 s, 60 appends failed** | 1,023, 264, 2,466, 2,201 |
| | the same, with `--suspicion 250ms` | **15.1 s,** 411 ms | 2,082, 3 |
| | the same, never calling a node slow | 1.9 s, 258 ms | 127, 2 |
| | 05fef47, before nodes were relieved | 414 ms, 2.2 s | 0, 0 |
| 1, the busiest node frozen for 15 s | bbc4ec4, which collapsed before the freeze | **over 30 s, 10 appends failed** | 1,940 |
| | 05fef47 | 826 ms | 359 |

The cause, by reading, fits the logs. An ordinary queue makes a healthy node late for 300 ms, and it loses all of its shards. The others then have a quarter more work, and a second goes.
The limit on relieved nodes counts nodes, and never asks whether the rest can carry the load. Idle nodes also lower the median, so every node that has work looks slow.
It did not show on one machine, with two cores for each node at scale 0.9.
