# Keeping the quick failover on at peak load

## The problem

[Timing by the stream](detecting-by-the-stream.md) and [hedges](hedging-to-the-successor.md) both switched themselves off when a node was short of CPU. At Harborline's peak on a shared machine that was much of the time, and a silent node then cost 400 to 1,100 ms: more than without them.

We built a tracer that marks each step of a failover in every process, with each collection, long round and slow sync beside it. It is patched in at build time, so the product carries none of it.

The first traces showed three things.

- **"Busy" did not mean full.** In one run nodes said so in 88 of 104 samples, while turns took half of their time. The flag is set by a mean wait of 4 ms and cleared at 2 ms, and a crowd's rounds are 2 ms apart.
- **Most long waits had nothing to do with the fault.** The median calm second had a wait of 70 ms. The generator's collections took 70 to 130 ms, and all five nodes collected in the same moment every 2.1 s.
- **After the new epochs, the machine is full.** Clients merged 4,100 messages of routes, and sent up to 8,400 hedges where 3,000 appends waited.

## Detection

| what turned stream timing off | now |
| --- | --- |
| The partner says that it is busy. | It stays on, since keepalives don't wait for turns. A node whose turns take over 90% of its time sends fewer, and gets 22 ms more. |
| Most nodes' heartbeats have been late. | Only lateness that neither end's long turns explain, or lateness together with gaps of over 24 ms. |
| This node had a turn of over 60 ms, and the cluster has no room. | Only if another node missed it meanwhile. |
| Real stalls of a whole process. | As before, since [they still need patience](reacting.md). |

A failover needs both followers, so it waited for the one that had learnt the longest gap. A node now agrees with another's suspicion after the least timeout, 20 ms. In the simulator that takes one such failover from 57 ms to under 35.

Hedges are now refused only when turns take over 80% of the time, or nodes are overloaded, ration or have full links. A hedge also stays for 30 ms though its writer is heard, since a write is hedged only once.

### What failed

- **Keepalives every 8 ms from every node.** They took a saturated cluster's p99 from 222 to 242 ms in the simulator. Two of its twenty seeds make most of that difference.
- **Dropping the rule for late nodes altogether.** A growing overload on all nodes then ended 7 epochs.
- **Counting the partners that had stalled,** to notice packet loss. Each node sees too few of those stalls.
- **More patience with a second node while one is silent.** One cell of the sweep got worse (635 ms against 536), and the cell that it was meant for hardly changed.
- **Letting followers stream too.** With two slow nodes, 45 to 84 batches of epochs ended, against 41 to 66.

## After the suspicion

| change | result |
| --- | --- |
| Tails go with seals and their answers. | Kept. In two runs of a silent node without it, the last tail was safe 12 and 15 ms after its end was chosen. With it that took under 2 ms, in the runs without an election. |
| The same, with up to 256 KiB in an envelope | An independent review showed that on links of 10 or 50 Mbit/s a deaf writer's failover then took 440 to 600 ms, not 250. A node is now sent only what its link has lately carried in 10 ms. That case is back at 250 to 270, but **a crash on links that are 60% full still costs up to 35 ms more** than without sharing. |
| Shards hurry back after 500 ms only if turns take over 70% of the time. | Kept. The one return that we traced while nodes said that they were busy cost 361 ms, and two others 125 and under 70. A collection in the generator was part of the 361, so the gain is uncertain. |
| The leader commits all of a failover's closes together, and pushes wait for the hedges' answers ([the patch](measurements/gathering-closes-at-the-leader.patch)). | Dropped. The nodes entered their epochs within 8 to 16 ms of each other with it, and 6 to 17 without. |
| Pushing routes to 24 clients a millisecond, not 64 | Not kept, but worth another try on a quiet machine. Its two quiet runs were our best, 81 and 94 ms against 106 and 124. In the 94, no routes followed the hedges' answers either. |

## Where the wait goes now

Each row is one short run of `failover.json`'s load with one fault, on a 32-thread virtual machine, with the tracer on. These are all the runs since the changes in which the host withheld under 20 CPU-seconds. Times are in ms after the fault, for the last shard.

| fault | suspected | tails safe | epochs entered | committing | longest append wait | longest delivery wait |
| --- | --- | --- | --- | --- | --- | --- |
| silent, before these changes | 78 | 91 | 105 | 120 | 169, and 361 at its return | 1,250 |
| silent, with gathering | 44, 43 | 54, 60 | 69, 80 | 86, 99 | 124, 106 | 198, 211 |
| silent, with the slower push | 41, 37 | 63, 47 | 78, 58 | 88, 66 | 94, 81 | 651, 141 |
| SIGKILL: as kept, with gathering, with the slower push | 11, 14, 26 | 28, 24, 73 | 46, 48, 76 | 60, 65, 109 | 80, 114, 166 | 139, 150, 283 |
| a zone of three, with gathering | 40 | 49 | 62 | 73 | 843, at its return | 1,160 |

"Committing" is for nine shards in ten. On a starved host a silent node cost 188 to 222 ms, and a frozen leader 127 and 221. A planned stop and return cost 110 and 132.

**The aims of 60, 40 and 20 ms are all missed.** The generator and the nodes use 23 of the 32 threads, and in these runs the median second's longest wait was 40 to 77 ms, fault or not. The learnt timeout was 25 to 30 ms, and the bench's cut takes some more to reach the peers. Where the failed node led the epoch store, the election added about 10 ms.

The zone's return brings a third of the clients back with 5 s of appends, and a node rationed. On a starved host that cost 1.9 s. We did not separate it from the shards that move at the same time.

Not measured: a whole `failover.json`, runs in turn with b18acb5, ten calm minutes, 10,000 clients, TLS, and `squeezed.json`. A stuck event loop is still found only after 320 ms.

## Harm that we found on the way

These are from the simulator, each change by itself.

| cause | change | before | after |
| --- | --- | --- | --- |
| A follower sealed an epoch whose other replicas were both silent. The writer had only stalled, and lost its shards after it was back. | Such a seal waits 400 ms. | `5n-0z-load70-stall10s-nofault`: 709 ms | 542 ms |
| A node that had thawed was swamped by its own repair. | With no CPU to spare, repair takes short pages, and rests twice as long as each took. | `9n-3z-load70-calm-frozen`: 2,477 ms | 593 ms |
| A verdict of slowness lapsed whenever the others were late for a moment, and replicas moved back and forth. | Time spent slow is made up for slowly. | Two slow nodes, on six seeds: 74 to 117 batches of epochs | 41 to 66 |
| With light packet loss everywhere, two unrelated stalls made a node slow. | The margin grows sooner. | 5 of 30 seeds | 2 of 30 |
| One node kept an idle disk's verdict of "stuck" that the others had dropped, so a shard moved every 5 s for ever. | A disk whose mean is over 100 ms goes on being measured. | | |

## What it costs elsewhere

`make sweep` fails 1 of 39 cells, where it failed 3, as b18acb5 does. Cells with frequent stalls mostly have a lower p99, and up to twice the epochs.
**The one that is left got worse:** `5n-3z-load50-stall60s-frozen` has a longest wait of 2,292 ms, against 2,022 before, 980 at b18acb5 and the control's 1,434. A second node stalls for 235 ms while one is frozen, 19 shards lose both followers, and the node that stands in for them is swamped.

These ran side by side with b18acb5, on five cores of a loaded machine. Waits are each event's longest, in ms. No run broke a promise.

| | now | b18acb5 |
| --- | --- | --- |
| `hiccups.json`, three runs | 43, 33, 26; 37, 32, 18; 31, 30, 24 | 92, 75, 20; 92, 66, 18; 78, 68, 24 |
| the same, starved by four clusters on those cores | **275, 294, 110** | 198, 124, 94 |
| `noisy.json`, one run: its first minute, starved likewise, and the rest | **405,** 335 | 311, 302 |
| its changes of epoch | **938** | 342 |
| `limping.json` at scale 0.02, one run | 72, **70, 99, 164** | 118, 32, 47, 125 |
| its calm p99, and its changes of epoch | **22; 768** | 14; 605 |

So `noisy.json` and `limping.json` are not shown to be as good as at b18acb5. [Later runs](short-of-cpu.md#the-reaction-against-the-fault) showed that they are, and traced the sweep's cell.
