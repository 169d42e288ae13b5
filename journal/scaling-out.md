# Scaling out

The aim was Harborline on 5 nodes of 4 cores, then 3 and 10 times that on 15 and 50, at 80% or more of the first load per core. **It was missed.** Fifteen nodes held 1.5 times Harborline, and so did fifty. No run that was checked broke P1 to P5.

## The machines

They were small VMs joined by user-space tunnels, with a round trip of 0.6 ms and a sync of 0.5 ms. Each node had a 4-core VM, and the clients had 4, 12 or 36 more, of 8 cores. Packets are dear there. At scale 1 a node's own process used 1.2 cores, its tunnel 0.7, and its whole VM 2.7 as seen from inside, while the host charged it all 4. A tunnel began to drop packets at about 75,000 a second each way. Speeds differ between VMs and between runs, and each row below is one run of 35 to 58 s, at commit 9ff3ff3. So trust the shape more than the figures: real network cards should carry more.

The clients ran with `bench --part`, and `bench merge` checked all their records together. For 15 and 50 nodes the shards, streams and services were multiplied by 3 and 10. Watchers of a whole group were kept to 10 or fewer, since their traffic grows with the square of the scale. Both changes lighten the larger runs: there were 3.1 deliveries for each append on 5 nodes, but 1.5 and 0.5 in the runs that held on 15 and 50.

## Five nodes

Waits are in ms. "Cut off" is one node partitioned from everything for 10 s, and the longest wait includes its return.

| scale | fault | append p50 | append p99 | p99 of delivery, renewal, look-up | longest append wait |
| --- | --- | --- | --- | --- | --- |
| 0.25 | cut off | 6.4 | 10 | 15, 9, 9 | 301 |
| 0.5 | cut off | 9.1 | 35 | 38, 34, 26 | 1,625 |
| 1 | none | 23 | 184 | 227, 134, 122 | 1,844 |
| 1 | cut off | 19 | 185 | 210, 109, 100 | 7,075 |
| 1, `--suspicion 500ms` | cut off | 23 | 88 | 93, 70, 70 | 994 |
| 1.5 | none | 113 | 1,220 | 1,871, 808, 808 | 7,668 |

Every append was acknowledged and no live lease was lost. The percentiles are for calm times, but at 0.5 and 1 the cut seems to have come up to 3 s before the bench expected it, which inflates them.

Five nodes carry scale 1, but with no slack. Links between healthy nodes stalled for hundreds of milliseconds, with TCP getting no acknowledgements, and the run with no fault had 169 epoch changes. With [a longer suspicion timeout](suspicion-timeout.md) there were none. Only at 0.25 did the failover stay under 500 ms.

## More nodes

A run *holds* if every append is acknowledged, no live lease is lost and the append p99 is under 200 ms.

| nodes | scale | clients | append p50, p99 (ms) | appends failed | live leases lost | cores in the nodes' processes | holds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 1 | 1,500 | 23, 184 | 0 | 0 | 6.3 | yes |
| 15 | 1.5 | 2,250 | 22, 67 | 0 | 0 | 15 | yes |
| 15 | 2 | 3,000 | 42, 1,442 | 0 | 14 | 17 | no |
| 15 | 3 | 4,500 | 25,477, never | 8.2% | 2,164 | 20 | no |
| 15 | 3 | 1,500 | p99 never | about 2% | not checked | 19 | no |
| 50 | 1.5 | 2,250 | 17, 45 | 0 | 0 | 40 | yes |
| 50 | 3 | 4,500 | 643, 28,606 | 0.8% | 477 | 61 | no |
| 50 | 10 | 15,000 | p99 never | most | not checked | 59 | no |

The two runs that were not checked were abandoned before the merge, and their figures are from the parts' progress lines. At scale 10 the part that we read got about a tenth of its appends through. As the 50-node run at scale 3 began, one VM's tunnel was not answering some others, which may have tipped it over; it ended with one watcher 3 events behind. With one of 15 nodes cut off at scale 1.5, the longest wait was 695 ms.

Measured from outside, most of the nodes' VMs were over 90% busy in every run that held, even at scale 0.25 on five nodes. Batches shrink when there is time to spare, so the cores fill with smaller messages. Load per core is therefore just the load that held, over all the cores:

| nodes | appends/s for each core | of the 5-node figure | the next load tried, which failed |
| --- | --- | --- | --- |
| 5 | 7,500 | 100% | 150% |
| 15 | 3,750 | 50% | 67% |
| 50 | 1,125 | 15% | 30% |

## What gives out

**Packets, first.** Where we counted, nodes that were failing moved 70,000 to 80,000 packets a second each way and their tunnels dropped some. Their own processes used no more than about 1.5 cores. Three things make the packets for each append grow with the cluster.

1. **Every node talks to every other.** We expected the clients' connections to be the limit, but on 50 nodes at scale 1.5 they sent only 14,000 of the 40,000 packets that a node got each second. The rest came from other nodes, though each wrote only 4,500 appends a second. A node's shards have their replicas all over the cluster, so a turn's batch is split among 49 peers where it was split among 4, and hardly anything shares a packet. Sending to peers and receiving from them was 40% of a node's profile, and writing to clients 11%.
2. **Every client talks to every node.** A node has a connection for each client, so 15,000 at scale 10, each nearly idle and each pinged. On 15 nodes at scale 3, a third as many clients took the failed appends from 8% to about 2%, and nearly ended the dropped packets.
3. **Trouble makes traffic.** A client that hears nothing from a node for 500 ms pings all its other nodes to find a relay, and then dials rivals and tunnels. In the collapse on 15 nodes, a node had 7,500 connections for 4,500 clients. So a cluster that falls behind gets more to do.

Shards are also placed by count and not by load, and at scale 10 the hottest stream alone is about 67,000 appends a second, over twice a node's fair share. We never got far enough to see that limit by itself.

## What to try next

None of these has been built.

- Choose each node's followers from a few fixed partners, so that its batches stay as large as on five nodes. The price is that fewer nodes share the work of a failover or a repair.
- Hold back a peer's batch for longer when there are many peers.
- Let a client ping only a few possible relays, and reach seldom-used nodes through one that it already talks to.

Until then, where packets are dear, several clusters of five nodes carry more than one large one.
