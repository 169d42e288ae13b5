# A node that is short of packets or CPU spaces its clients' packets

## The problem

On [five small machines](measurements/separate-machines.md) the calm p99 was 0.7 to 0.9 s, and a lost node cost seconds. A review repeated that on one machine by rationing each node's incoming packets, as `scarce.json` now does. Each client sends little, so every request, answer and delivery was a packet, and most drew a TCP acknowledgement. Nothing sent fewer when they were scarce. Replication queued with the rest, and rationing appends only added `Want`s.

The review's trial had each client keep one packet unanswered, and each node leave a time T between writes to a connection. At half of Harborline's load that turned a p99 of 1 to 3 s into 79 to 176 ms, and a lost node's 3 to 5 s into 210 to 292 ms. It taught four things: the node's half alone gains nothing, a parked hedge must not block its link, a watch's credit must cover T, and a relay's rounds must stretch too.

## What was built

- **The spacing, T** (`protocol/exchange`). It grows by the delay that *all* partners' pongs share beyond their quickest, or by the wait of clients' requests, once that has stood above 4 ms for 40 ms. So it sees a full network and a full CPU alike, and neither a far zone nor one slow partner. It always decays, in about a second, and so settles at about 16 times the queue's mean excess. It doesn't grow below 2,000 packets a second.
- **The client waits, and not the node** (`clientcore/gate.go`). A link sends one packet in each T, and waits for an answer for up to 3T. The node answers as soon as it has all of that packet's answers, or after T. Deliveries wait up to T for an answer to ride with.
- **TCP's acknowledgements ride too.** While T is above 0 the client clears `TCP_QUICKACK` before each read. Linux holds an acknowledgement for 40 ms, so above a T of 35 ms the node holds its answers for the rest.
- **Turns are T/12 apart,** since replication's packets come out of the same ration.
- **What passes:** renewals, pings, hedges, routes, credit, and anything of 16 KiB. The delivery after a watch's credit leaves at once, so no window is too small for T.
- **Pipelines** state T in `Outcomes`, and gather outcomes for as long. Both packages keep it between small messages.

## Figures

One binary with the spacing on and off, in turn on a 32-thread virtual machine, with Go clients. `scarce.json` was cut to 20 s, and the calm load is `silent.json` with `--calm`. Each cell has three runs, in ms, and in brackets the cores that the host withheld.

| | off | on |
| --- | --- | --- |
| `scarce.json` at scale 0.5: calm p99 | 1,360, 1,564, 2,757 (2.2, 2.1, 4.0) | 62, 99, 61 (0.4, 1.1, 0.8) |
| its longest wait, with a node lost | 4,250, 2,998, 5,284 | 233, 653, 220 |
| its deliveries' p99 | 2,359, 7,459, 3,445 | 91, 126, 92 |
| its server cores | 8.0 to 8.6 | 7.2 to 7.4 |
| the whole calm load: p50 / p99 | 53 / 184 (6.0), 13 / 40 (0.6), 17 / 128 (1.1) | 12 / 41 (0.0), 14 / 121 (0.6), 44 / 158 (5.8) |

The run of 653 ms was not traced. The calm runs follow the host, so they show no cost, and can't rule out one of 5%. In the simulator, plenty of packets leave T at 0. A lone append is far below 2,000 packets a second, so it is never spaced.

With five nodes on one core each, TLS and scale 0.35, one pair had 10 / 105 with the spacing and 5 / 107 without. With three nodes on one shared core, at 10,000 appends a second, one pair had 33 / 198 and 49 / 290. So **no sure gain is shown where only CPU is short,** and the median can be worse.

## A smaller spacing for the CPU, which lost

On a machine that was only just too slow, [waits were two to three times 0.4.0's](the-longer-failover.md#after-it-was-taken-out). A log of every tick, with five nodes on four cores, showed why T was on. Pings waited 7 to 13 ms and requests 8 to 10, most of which is the stretched pacing of rounds. That passed for a queue, and T settled at 20 to 60 ms. It saved a quarter of the segments but only 2% of the CPU, so the wait stayed, and T was added to it.

In a trial (79f51ebc), only the part of a ping's delay that a wait for a turn at each end can't explain raised T as before. The rest counted only beyond 12 ms, and T settled at twice that. A failover's rush of 40 ms for 200 ms then raised it to about 10 ms, and not to 100.

| | as kept | the trial |
| --- | --- | --- |
| the simulator, with half of each CPU taken in spells of up to 20 ms: p50 / p99 | 31 / 223 | 15 / 95 |
| spells of up to 30 ms | 40 / 205 | 30 / 139 |
| spells of up to 40 ms | 43 / 153 | 19 / 94 |
| mean T, replaying four logs of real nodes that were just short | 19 to 27 | 2 to 5 |
| `scarce.json` at scale 0.5: calm p99, three runs in turn | 49, 63, 61 | 61, 55, 62 |
| its longest wait | 279, 404, 271 | 225, 291, 198 |

The replay was with a threshold of 15 ms, and `scarce.json` with one of 4 ms. The simulator's rows are one seed each. With other spells and seeds the medians were 25 to 97 ms against 31 to 159, and lower in every pair.

**A second cause was found by reading.** Each link's release was a deadline for the next turn, and the poller paces turns only up to their deadline. Among hundreds of links one is always about to be due, so any spacing switched the pacing of turns off, its own T/12 included. The simulator paces turns in another place, and so never showed it. Releases now wait for the next turn, which is at most a tick away. What that gains by itself was not measured.

**The trial was taken out, since it did harm on real nodes.** With three nodes, TLS and scale 0.42 on 14 cores that the clients shared, and releases no longer setting deadlines, its calm p50 / p99 were 159 / 408 and 162 / 300 ms, against 60 / 140 and 65 / 168. A probe's p99 was about equal. The rest was the generator's, since more packets cost the clients' CPU too. So a long spacing pays where packets are what fills the machine, and costs up to twofold where other work does, as in the simulator. We found no signal that tells those apart.

**Other runs showed no gain from it.** The quiet machine that we had carried the full load even on 25 of its threads, with a p99 of 23 to 33 ms for every build. On a shared one, equal settings differed twofold from one run to the next, and as much between phases of 3 s in one run. There, runs with no spacing had a p50 of 42 and 47 ms, the old rule 77 and 99, a first version of the new one 71 and 78, and 0.4.0 had 25. Where CPU was very short, one pair had 91 with the old rule and 130 with no spacing, so it was kept for that case.

A search for the T that makes the wait shortest was not built: with that much noise, each comparison would take many seconds.

## A queue that drops before it delays

On eight separate machines with CPU to spare, one slow node's links stalled for a second or two every few seconds, with nothing acknowledged, while T stayed near 10 ms. We guess that its tunnel dropped packets, but had no count of them. A queue of a few milliseconds never shows as the wait that T goes by. So lost packets now raise T too, if a node has just lost some with most of its partners: by 40 ms in a second, and up to 40 ms. Nothing shows that such a queue is nearly full, so that part takes 15 s to fall to a third.

In the simulator, with queues of 3 ms, the p99 fell from 211 ms to 24. On real nodes the gain is not sure. `scarce.json` with queues of 4 ms had calm p99s of 91 and 86 ms against 294, 1,483 and 1,838 at scale 0.25, but in the latter three most of the wait was the generator's. At scale 0.14 it made no difference: 111 and 107 against 111 and 111. A busy cluster on a network that loses packets for another reason gets a spacing of 40 ms for nothing.

## What differs from the trial, and why

| the trial | here | why |
| --- | --- | --- |
| The gate is always on. | Only while T is above 0. | With packets to spare, the trial's calm p99 was 33 ms against 19 to 25. |
| The node holds each answer until T after its last write. | The client holds its requests. | An append then waits for one T and not two. Reasoned. |
| The node ends each exchange with an empty frame if need be. | The client's wait for an answer is bounded. | That needs no packet. A packet that is for a dead shard alone costs the next one up to 2T more. |
| Watches get eight times the credit. | Credit passes, and so does the next delivery. | A window is a promise about memory. |

## Wrong guesses

These are single runs of `scarce.json` at scale 0.3 to 0.35, cut to 20 s, on 14 cores of a busy machine. Without the exchange that had a calm p99 of 1.1 s, and a longest wait of 3.1 s.

- **`Want`s passed the gate.** If the first rush set off rationing, each append then cost four packets, the queue stayed at rationing's target, and so did rationing: p99 573 ms, longest 3.0 s. A run that escaped had 59 and 268. Small `Want`s now wait for their exchange, and a queue in the network gets a second to drain by the spacing alone.
- **That second was first counted in ticks, and covered a full CPU too.** With turns of 100 ms it lasted for over three, and requests waited 4 s in the node before it rationed.
- **T decayed only while there was no queue,** and grew by an eighth of itself. On a noisy host it wandered up to 93 ms: p99 154 ms in one run and 65 in the next. One long stall also set it for over a second on a calm cluster. With a steady decay the same load had 67 ms.
- **Only clients' packets counted towards the 2,000.** With 180 gRPC callers, the links between nodes filled a ration of 9,600 a second by themselves. T fell to 0, and 36% of the appends were acknowledged, against 82% with no spacing at all. With those links counted, all were, at a p99 of 284 ms.
- **A map of the requests that were owed an answer** took 7% of a full protocol thread [on separate machines](measurements/five-small-machines.md). It is now a count and a lowest id.
- Turns T/6, T/8 and T/12 apart were within the noise of each other.

## What is left

- Single gRPC and HTTP calls, gRPC watches, renewals in pipelines and 0.4.0's clients are not spaced.
- A way that suddenly gets longer for all partners passes for a queue, until the quickest ping is forgotten after 3 to 6 s.
- A spacing saves packets and turns. It can't help a protocol thread that is full of the records themselves.
