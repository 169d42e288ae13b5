# A reaction that is no worse than the fault

## The problem

[The first rule of health](limping.md) was tuned on one quiet machine, for minutes. An independent review ran it on others:

- Five 4-core machines at Harborline's load collapsed with no fault, to waits of 14 to 26 s. Healthy nodes were relieved one after another.
- After two harmless stalls, a death on three nodes cost 3.5 s.
- Where every node stalled now and then, shards lacked a replica or a zone for over 80% of the time, and the map grew until it caused stalls itself.

Two ideas were wrong. We had said that an epoch change is cheap, and that every fault gets one response. Moving a writer is cheap. Dropping a copy, idling a machine and keeping an epoch for a day are not.

We first made the harm [visible in the simulator](sweep.md). There the rule runs beside a control that reacts only to a second of silence, and its waits may be 1.25 times the control's. The old rule failed 31 of 39 cells.

## The rule now

| part | what it does |
| --- | --- |
| One view | `health.Judge` makes one immutable verdict on each member. Before, placement, the epoch store, leases and status each asked the detector their own questions. |
| Escapes | A silent, stuck or full node loses the shards that it writes, at once. So does the place of a follower, when nothing can be committed without replacing it. |
| Room and a budget | A slow node is relieved only if the others could carry its work, and only one in ten. |
| Writers, not copies | A silent follower keeps its place for 1.5 s, or 20 s without room. Zones come before any matter of health. |
| Damping by shard | A shard's probation doubles each time that it has to leave again, whatever drove it out. |
| A false alarm teaches | A node that stalls and comes back gets a longer timeout, of at most 360 ms, or 480 ms without room. |

[Old epochs](old-epochs.md) and [status](what-status-counts.md) have entries of their own.

## How to tell that there is room

| measure | result |
| --- | --- |
| How long work waits for a turn | Our first attempt, which also relieved slow disks. It failed 16 of 39 cells. The wait doesn't predict room: it was 0.23 ms on simulated nodes that were 70% busy, 1.3 ms on one real machine where turns took 55% of the time, and 5 to 13 ms on virtual machines at 60 to 80%. |
| That, and the share of time spent in turns, grown by the shards that a node would inherit | Kept. There is room if most nodes would stay under 80%. |
| The same, as a mean over a second | It lagged. Just after load had jumped, the others seemed to have room, and nine nodes at 80% waited 1,132 ms against the control's 428. The share is now the larger of that mean and one over 150 ms: 441 against 420. |

We didn't use the machine's CPU time, since a node can't see how much of it it may have.

A slow disk now moves nothing. Two other replicas commit without it, even where it is the writer's, so the control showed no harm from one, and every move was a loss: 275 ms against 18 in one cell.

## Eager, or learning

We built both. The eager rule keeps the 60 ms timeout whatever has happened, since an alarm now moves only writers. It is commit c47f6a1, and 8faba9d removed it.

| | eager | learning |
| --- | --- | --- |
| `make sim-noisy`, an hour: epochs | 3,699 to 4,431 | 180 to 256 |
| appends that wait over 50 ms | 0.08 to 0.10% | 0.23 to 0.25% |
| a real crash at the end: median, worst | 66 to 94, 210 ms | about 327, 430 ms |
| the map, scaled to a day, before old epochs were packed | 42 to 50 MB | 2.0 to 2.9 MB |
| `make sweep`, the 21 cells with stalls: failed | 6, with waits of up to 1,103 ms | 6, with up to 845 ms |
| `noisy.json`, one run each: epoch changes | 2,037 | 665 |
| its longest wait | 194 ms | 303 ms |

**On a noisy cluster with room, the eager rule has the better waits,** and its real failover is several times faster. We chose learning because it makes a twentieth of the epochs, and does less harm on a cluster that is busy as well. It is a close call, and packing old epochs has since weakened the first reason.

Learning from the first stall made one harmless hiccup slow that node's real failover for minutes. So where there is room, it takes a second stall. That raised `noisy.json` from 665 to 916 epoch changes.

## What failed

- **No probation after a false alarm,** so that the shards come straight back. It was worse in 5 of 8 cells.
- **Always 360 ms when there is no room.** 4 of 9 cells still failed, and it would slow every real failover at peak.
- **Replacing a follower that had been left behind.** On the virtual machines a node that thawed was behind on every shard, so stand-ins were sent all of that state at the busiest moment. The longest waits were 4.4 to 10.8 s. It now keeps its place, and is re-seated. The simulator had not shown this, since its shards have little state.
- **Keeping a silent follower for 20 s everywhere.** An independent review of the new rule showed that a second failure in that time stopped shards which the old rule had saved. With room it is now 1.5 s. That review found five more cases, which are the stories in `second_fault_test.go`.

Random seeds and a test of real processes then found three more:

- **A stopping writer left with its shards** if another node's disk was full, so the takeover restarted its leases' TTLs. It now counts that node as able to serve.
- **Every planned stop doubled the probation,** so four restarts kept a node out for 32 s. Now every second one does.
- **On three nodes, an empty disk was ready a moment before it voted.** Stopping another node then stopped the epoch store.

A cluster with no CPU to spare used to cut every probation to 500 ms, so a flapping node never came to rest there. Letting that double was not enough: a second fault counted only after a whole probation, which a shard that came back early had not served. Now it counts after 4 s.

## Five busy machines

Five 4-core virtual machines served, and five others played `workloads/harborline.json` for 50 s. A different node was frozen for 12 s in each run. The control is the same build with no verdicts of slowness and `--suspicion 1s`.
Every append in the rule's runs of the first and last two rows was acknowledged, no promise broke and no live lease was lost. The other runs' records were not checked.

| scale | build | longest wait in each run | the control's, in turn with them |
| --- | --- | --- | --- |
| 0.8 | the final rule | 445, 377, 538, 674, 492 ms | 1.7, 1.5, 1.5, 1.6, 3.2 s |
| 1 | bbc4ec4, on faster machines | 13.4 s | |
| 1 | an earlier form of this rule, on those | 0.5, 0.6 s | 2.2, 1.5, 1.6 s |
| 1 | before [paced writes went in order](pacing-writes.md#which-write-goes-next) | 2.7, 20.4, 16.9 s | 20.0, 5.0, 18.3 s |
| 1 | after | **4.4, 5.2, 3.5, 2.2 s** | 10.2, 2.9, 2.6, 3.0, 3.9 s |
| 1 | the final rule | **3.0, 4.0 s** | |

**At full load we miss the aim of 1 s, and the median is no better than the control's.** These machines were slower than the first ones: 82 to 87% busy, with 5 to 10% of their CPU withheld, and a calm p99 of about 200 ms.
Four of them can't carry the load, so a backlog grows until the fifth is back. In the logs that we read, no healthy node was relieved. The bottleneck is the CPU that an append costs.

At 2fca59d, on another set of such machines, they were 72 to 86% busy, and the calm p99 was 157 to 347 ms. The control was the same build with `--suspicion 1s`. All ten runs were checked: every append was acknowledged, no promise broke and no live lease was lost.

| | longest wait in each run | median |
| --- | --- | --- |
| the rule | 1.17, **3.73,** 0.81, 0.77, 0.57 s | 0.81 s |
| the control, in turn | 4.86, 1.70, 1.81, 2.66, 1.87 s | 1.87 s |

That meets the aim, but with little to spare, and the machines differ from one day to the next. A node's process used only 1.2 to 1.5 of its four cores. Most of the rest went to the machines' own handling of packets.

At c093469, after [forwarding](forwarding.md) and [the new rounds](cost-of-a-round.md), four runs on a third set had longest waits of 1.02, 0.41, 0.54 and 1.06 s. The calm p99s were 196, 103, 93 and 100 ms, and 113 to 195 ms with the node frozen. Every append was acknowledged, and no live lease was lost. The runs of 40711d0 in turn with them could not be read back.

## An hour without faults

`workloads/soak.json` ran once on five virtual machines, at scale 0.5 as before, with the rule as it was before its last few fixes. It made **2 epoch changes,** where the old rule had made 866. All 54,007,463 appends were acknowledged, and P1 to P5 held.

But in ten of its half minutes some appends waited 2 to 8 s, and in the worst **9 live leases were lost.** No node suspected another or held expiry. The one machine that played all clients dropped 503,222 outgoing packets in the hour, and each server at most one.
So we think that its network gave out. It also opened 59,729 connections, so the clients' redialling may have made that worse. We haven't shown either.

## On one machine

`tideline bench workloads/NAME.json`, on a 32-thread virtual machine. Each figure is the longest append wait of a run, unless it says otherwise.

| | now | bbc4ec4 | aim |
| --- | --- | --- | --- |
| failover at 8989143, in turn with bbc4ec4: silent | 154, **277**, 156 ms | 196, 177, 142 ms | 180 ms |
| the leader frozen | 142, 172, 143 ms | 187, 156, 164 ms | 200 ms |
| SIGKILL | **124, 159, 124 ms** | 140, 140, 166 ms | 100 ms |
| SIGTERM | **64, 119,** 54 ms | 68, 64, 66 ms | 60 ms |
| the busiest writer, against the mean | **1.21, 1.21, 1.17** | 1.10, 1.06, 1.04 | 1.15 |
| calm p99; cores | 24, 32, 24 ms; 10.2 to 10.4 | 25, 19, 23 ms; 10.1 to 10.5 | 5 ms; 10 |
| memory | 4.7 to 4.9 GB | 4.0 to 4.4 GB | 5 GB |
| hiccups, at the kill | 40, 33, 33 ms | 3.5 s | 100 ms |
| noisy: epoch changes, with the balancer's | **1,024, 1,024** | 3,796 | 1,000 |
| the busiest node silent, beside syncs of 80 ms | **5.1 s,** then with the fix below 179, 197 ms | | 500 ms |
| limping, one run of the final rule: throttle, slow disk, full disk, flapping | 217, 162, 129, 226 ms | | 500 ms |
| their settled p99s, against calm (32 ms for appends, 39 for deliveries) | 0.99, 1.03, 0.93, 1.20 | | 1.5 |
| a throttle at half load, beside a node that is away | 163, 146, 162 ms | | 500 ms |
| its settled p99, against calm | **2.25, 2.08,** 0.70 | | 1.5 |

In the run with 277 ms, the host withheld the most CPU. The balance is worse because a node that was killed and then stopped was still on probation at the end. We softened that for planned stops, and haven't measured it again.

The wait of 5.1 s was one shard's. Its follower's disk had fallen behind and counted as stuck, but it kept its place whenever the cluster seemed to have no room. When the writer fell silent, the seal waited for that disk. A stuck follower is now replaced after 1.5 s, room or not.

One series, at 1d7cef4, ran on a host that withheld over a quarter of the CPU, with calm p99s of up to 9.7 s, and no control beside it:

| | longest wait in each run |
| --- | --- |
| limping | 25.3, 13.6, 1.0 s. The flapping node got shards back 7, 7 and 6 times. |
| silent beside syncs of 80 ms, before that fix | 10.1, 13.2, 7.9 s. In the second, **another node exited with status 1.** We kept too little of its log. It had probably [run out of descriptors](budgets.md#relays-to-a-silent-node). |
| two nodes throttled at once | 12.0 s; five appends ended with an unknown outcome; 4.7 s. The settled p99s were 6.1, 13.1 and 0.9 s. |

## In the simulator

`make sim-noisy` meets every target: no time short of a replica or a zone, a map of 1.5 MB, a worst crash of 445 ms, and every shard serving after the loss of a zone. It makes 494 to 763 epochs.
That crash is close to the limit of 450 ms. It is on nine nodes without zones, where the worst was 364 ms before the last deletions below. The other clusters' worst is 350 ms. We haven't traced it.

`make sweep` **fails 2 of its 39 cells.** Both are half loaded and have stalls. We think that a false alarm costs more there than the stall did, but haven't traced these two.

| cell | p99 | the control's | longest wait | the control's |
| --- | --- | --- | --- | --- |
| 5n-3z-load50-stall10s-nofault | **246 ms** | 188 ms | **676 ms** | 457 ms |
| 3n-0z-load50-stall60s-slowdisk | 82 ms | 69 ms | **540 ms** | 399 ms |

A cell has three seeds, and a small change can move one across its limit. We tuned on these same seeds, and haven't tried others.

### From seven failing cells to two

The sweep had failed 7 cells, with a longest wait of 994 ms against the control's 539. Four changes took that to 3. We then switched each off again, in the 21 cells with stalls, where all four together fail 3 and make 5,290 epochs.

| change | without it | |
| --- | --- | --- |
| Without room, a stall of over 120 ms teaches a timeout of 480 ms, which outlasts every stall. | 4 fail. Nine nodes at 70% wait 730 ms, not 453. | Kept. |
| One busy node is enough to leave no room, and to end its own shards' probation. | 3 fail. Those nine nodes have a p99 of 64 ms, not 39. One cell that was short of replicas passes. | Kept. |
| One late node at most doubles the timeout. It could quadruple it. | 4 fail, and the wait of 994 ms is back. There are 15% fewer epochs. | Kept. |
| A stall that the timeout waits for doesn't count as slowness. | 2 fail, with 7% more epochs. The first cell above has a p99 of 246 ms, not 199. | Taken out. In its own story clients waited 375 ms with it, and 313 to 318 without. An independent review also found that with it, a node that was frozen for half of the time kept its shards for good. |

### Which heuristics save a client anything

Many stories count only epochs or messages. So we played 22 of them again beside a client that appended every 7 ms, with the heuristic and without, on three seeds. Where that showed nothing for a heuristic that we might delete, we tried a harder case.

| deleted | with it | without |
| --- | --- | --- |
| A stand-in avoids a slow disk. One rule now keeps a second slow replica out of a shard, whether it is there already or not. | longest waits of 392, 508 and 561 ms | the same |
| Far nodes hear of a slow one at once, and not within a second. | a mean wait of 2.1 to 2.2 ms | 2.0 to 2.6 ms |
| A stopping leader gives way at once. | longest waits of 7 to 24 ms, on six seeds | 7 to 19 ms |

Two more had gone before that, with no such measurement: a stand-in's preference for a node that is a partner already, and the 2 s for which a leader with a slow disk kept the lead. Neither's story had measured a wait.

We expected to delete these too, and were wrong:

| kept | figure | with it | without |
| --- | --- | --- | --- |
| worst-jitter | p99 of a busy cluster with a stuck disk | 1.3 s | 2.1 s |
| starting-jitter | the same | 1.3 s | 2.8 s |
| abandoned-election | longest wait when two voters' disks fill together, on six seeds | 25 ms | 2.7 s |
| limping-source-last | time to repair a wiped node beside a stuck disk | 0.5 s | 27 s |
| seals-behind-records | longest wait at a handover, on slow disks | 126 to 178 ms | 260 to 356 ms |
| any-envelope-is-life | epochs under general packet loss | 0 to 16 | 35 to 77 |

The sweep alone would have deleted the first two: without both, 2 of the 21 cells failed, with 16% more epochs. But then healthy nodes suspected each other in `TestABusyClusterDoesNotWaitLongerForAStuckFollower`, and it failed.
That story begins seconds after its nodes start, so a cluster that has run for longer may fare like the one without starting-jitter.

## Still open

- Health has **70 listed heuristics,** where we aimed for 25. Four of them were in the code before, and had no entry. The shorter of the two means of a node's use still has none, since no story needs it.
  About a dozen saved no waiting in their stories, and stay because they save epochs or elections, or keep status steady. A story written for a heuristic shows only that it can help.
- The last changes to the rule were measured only in the simulator. The figures from real processes above are older.
- A flapping node that is alone in its zone soon writes nothing, but becomes a follower again each time that it is back, since the shards would otherwise lack a zone.
- A node with 5% packet loss is not named, and raised the p99 to 125 ms.
- Seed 503850706558 of `make sim`, at 1d7cef4, loses a live lease with a TTL of 1 s, on 12 nodes with a suspicion of 150 ms. That is [the documented limit](../docs/guarantees.md#leases-without-a-linger) on noticing a minority, which the checker doesn't excuse.
- One story [misses its branch](reviews/changed-tests.md#stories-that-failed-on-other-seeds) on 5 of 200 seeds.
- A disk whose syncs take up to 500 ms is named only after 4 to 5 s, under light load.
- In `limits/overload.json`, the longest wait was 4 to 7 s on a quiet machine and up to **29 s** on a loaded one. [Some clients' limits stayed at the floor](pacing-writes.md#clients-that-stayed-at-the-floor) for the whole burst. That rule has been changed, but the change has been measured only on a loaded machine, which can't show whether waits are shorter.
