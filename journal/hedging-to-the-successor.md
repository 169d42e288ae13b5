# Waiting work goes to the successor, and one node tells each client

**Problem.** In a failover at peak, the shards served again after about 150 ms, and the last append was acknowledged 75 to 120 ms later. Four nodes each pushed all changed routes to 1,500 clients, often twice, while appends were resent and watches moved.

## The design, and what was not built

| choice | rejected | why |
| --- | --- | --- |
| A hedge has a flag, and is served only by a writer. | Sending it under the next epoch, as the prototype did. | A client's epoch is old after any change of followers, so the hedge would be turned away. A follower would also try to answer a look-up through the dead writer. |
| The successor refuses a hedge once it hears the writer. | Letting it expire after 500 ms. | A write can't be called refused meanwhile. |
| Silence is judged for each node, with a learnt patience. | A timer for each write, or for each link. | The first costs each append a heap operation. The second never fires through a forwarder. |
| Each client ranks its nodes by lot, and the first that is alive tells it. | One node tells all. | That takes four times as long as four survivors do. |
| A watch moves after the failover, with no read if it has missed nothing. | Parking watches at the successor. | Only a client with a request in flight notices a silence, and each false alarm would move all its watches. Standing second subscriptions would double their memory. |

## What failed

**A budget alone made busy clusters worse.** Hedges were limited to a sixteenth of the traffic and 32 KiB in 10 s, and withheld from nodes that ration. Seven stories of busy or overloaded clusters failed. These are p99s in ms, as the geometric mean of 20 simulated clusters:

| story | limit | budget alone | stop after `BUSY` | ask first | and 5 s between refused inquiries |
| --- | --- | --- | --- | --- | --- |
| `TestABusyClusterSoonGivesWorkBack` | 520 | 745 | 551 | 521 | 524 |
| `TestABusyClusterDoesNotIdleASlowNode` | 240 | 313 | 250 | 256 | 253 |
| `TestRepairLeavesABusyClusterItsCPU` | 170 | 271 | passed | passed | passed |

The second was 251 with no hedges at all. All three passed once the same day's changes to detection and takeover were in. So a client now asks with a ping before it hedges, and a cluster that is busy gets no hedges, even in a real failover.

**Clients that rank nothing,** such as b18acb5's, were first told by every node at once. They are now told first by the nodes that took over, as before.

## What each change gains by itself

`make heuristics` switches each off in the simulator:

| change | figure | off | on |
| --- | --- | --- | --- |
| ranked informants | routes pushed to the median client within 50 ms, of 80 shards | 32 | 16 |
| only changed writers | routes pushed to a client after a restart | 48 | 16 |
| the pace | clients told in the first 8 ms | 1,500 | 512 |
| quiet watches | a delivery's further wait, behind 2,000 quiet watches of the same shard and connection | 4.9 s | 4 ms |

**On real processes, no gain has been separated from the noise.** These are the longest append waits in ms, of three runs in turn, with switches in one binary. "None" imitates the old push.

| set-up | none | ranked push | and hedges | and quiet watches |
| --- | --- | --- | --- | --- |
| `silent.json` on 32 threads of a starved host (calm p50 52 ms or more) | 8,333; 1,255; 619 | 4,646; 802; 584 | 4,214; 880; 517 | 3,310; 1,291; 469 |
| 1,500 clients, 8,000 watches, 3,000 appends/s and a frozen node, all on four shared cores | 202; 319; 334 | 206; 285; 277 | 263; 376; 210 | 154; 270; 359 |

One profile of the second, over the 160 ms after the first new route, shows what is left of the rush. The clients spent 33 ms of CPU more than usual in decoding, 47 in cancelling and renewing subscriptions, mostly in system calls, and 48 in the rest of merging routes. The nodes' socket threads spent 80 more.
Not tried: holding back the cancellations that go to a silent node, a packed encoding of routes, and sparing a client the push when routes have just followed its hedge's answer.

**The cost with 10,000 clients is unknown.** At 2,000 appends/s on four shared cores, 1,500 clients waited 63, 95 and 105 ms. All three runs with 10,000 were ended after 70 s, before their report. The one whose output was kept had filled the cores.
