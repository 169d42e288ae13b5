# Scaling out

The aim was Harborline on 5 nodes of 4 cores, then 3 and 10 times that on 15 and 50, at 80% or more of the first load per core. We built two designs, and **both missed it**. With the first, every node talked to every other, and 50 nodes held 1.5 times Harborline. With the second, which we kept, each node has a few partners: 50 nodes hold 2.5 times, and serve 4 times with waits of up to 6 s. An idle node now costs nearly the same at any size. No run that was checked broke P1 to P5.

## The design that we kept

A cluster of up to seven nodes is placed and watched as it always was.

- **Copysets** (`shardmap/copysets.go`). There are only as many different sets of homes as nodes, so a node shares shards with at most six others, zones permitting, and prefers those as stand-ins. The sets are arranged by the code that arranges a small cluster's shards, and the shards are dealt among them. Growing a map of 2,048 shards from 8 nodes to 50 and back, each step moved 1.2 to 1.9 times one node's share of the copies, where 1 is the least possible. A dead node's writes go to 3 to 6 others, where 50 nodes used to spread them over 20 or more. Going from 7 nodes to 8 rearranges most shards, once.
- **Far nodes** (`detector`). Partners, fellow voters and the epoch store's leader exchange 20 heartbeats a second, and other pairs one. So a status page may take 5 s to call a far node down.
- **Quiet sessions** (`session/links.go`, `node/routes.go`). A client hears of new routes on seven links. On the others it says which version it has, and is told only when it pings or asks the wrong node. Before, each change went from every node to every client, and each new connection fetched all the routes.
- **Less traffic in trouble** (`session/health.go`). A client sounds at most four relays, tries at most four rivals at once, and waits longer before it replaces the link to a node that has just proved merely slow. An idle quiet link is pinged every 30 s, not 3.

We thought about a ring, with neighbours as partners, and about fixed cells of five or so, and built neither. A ring is awkward with uneven zones, and cells move a lot of history whenever one splits.

## What it carries

Each node had a 4-core VM, and the clients 8, 24 or 44 more. The VMs are joined by user-space tunnels, each of which seems limited to one core, and their speeds differ widely. Each row is one run, measured for 16 to 40 s after 16 s of warm-up, at 6594baa, and checked by `bench merge`.

Shards, streams and services were multiplied by 3 and 10, and watchers of a whole group kept to 10 or fewer. Streams were made less skewed, so that at 3 and 10 times the load the hottest would be as hot as Harborline's: left alone it would be 67,000 appends a second at scale 10, twice a node's share. That lightens the larger runs, and so do their fewer deliveries for each append: 3.1 on 5 nodes, 2.1 to 2.5 on 15, and about 1.6 on 50.

A run *holds* if every append is acknowledged, no live lease is lost and the append p99 is under 200 ms. It is *served* if only the waits miss that.

| nodes | scale | appends/s for each core | append p50, p99 (ms) | appends failed | live leases lost | epoch changes | cores in the nodes' processes | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 1 | 7,500 (100%) | 37, 158 | 0 | 0 | 0 | 5.9 | holds |
| 5 | 1.25 | 9,375 | 120, 14,140 | 0, but 267 unmeasured requests | 0 | 0 | 6.0 | |
| 15 | 1.8 | 4,500 (60%) | 29, 757 | 0 | 0 | 0 | 13 | served |
| 15 | 2.4 | 6,000 (80%) | 58, 5,270 | 0 | 0 | 84 | 16 | served, but 5 watchers ended behind |
| 15 | 3 | 7,500 | 2,620, 24,640 | 0.16% | 2 | 462 | 19 | |
| 15, first design (efe5c02) | 3 | 7,500 | 8,010, never | 2.7% | 18 | 454 | not measured | |
| 50 | 2.5 | 1,875 (25%) | 18, 60 | 0 | 0 | 0 | 31 | holds |
| 50 | 4 | 3,000 (40%) | 34, 426 | 0 | 0 | 127 | 40 | served |
| 50 | 6 | 4,500 | 57% of the rate got through | | not checked | | 61 | |

The run at scale 6 was stopped before it had read its records back, and its figure is from the parts' progress lines. We didn't try 10, nor less than 1.8 on 15 nodes. The two designs at scale 3 ran on the same VMs, but the newer commit also has [a cheaper hot path](rounds.md), so the gap is not all this design's. On another set of VMs, at 0c7c61f, 15 nodes served all of scale 3 and lost no lease, with a p50 of 213 ms and a p99 of 3.5 s.

**Measured from outside**, the busiest nodes' VMs were 86 to 89% busy on 5 nodes (in the run below), 96 to 99% on 15 at scale 1.8, and 99 to 100% on 50 at scale 4. The host gave only those and a median over all VMs, the clients' too. From inside, a node at scale 1 used 1.2 cores, its tunnel 0.8 and its whole VM 2.8.

**One of five nodes cut off for 10 s at scale 1** was more than the other four could take. About 140,000 of 150,000 appends a second got through, the p99 rose to 11 s, and the backlog was not gone when the run ended 11 s after the node's return. No lease was lost, and 103 of 6 million appends ended as "outcome unknown", having waited until their shard no longer remembered them. The p99 had already passed 1 s before the cut, for no reason that we found. These five VMs have no slack at this load.

## Idle cost and failover

| | 5 nodes | 50 nodes | 50, first design |
| --- | --- | --- | --- |
| an idle node on its own VM (median), 6594baa | 0.11 to 0.13 cores, 370 to 400 packets/s | 0.15 to 0.17 cores, 640 to 670 packets/s | |
| an idle node, all on one machine, about 0c7c61f | 0.145 cores, 43 MB | 0.171 cores, 116 MB | 0.367 cores, 225 MB |
| longest wait on one machine: silent / leader frozen / SIGKILL / SIGTERM | 253 / 295 / 58 / 21 ms ([earlier](measurements/limits.md)) | 486 / 348 / 205 / 217 ms, at 628e488 | 394 / 497 / 298 / 457 ms |
| epoch changes when calm, in that run | 0 | 0 | 34 |

The busiest of 50 idle nodes, presumably the leader, which still speaks to all, took 0.22 to 0.26 cores. The failover run shared its machine with other work (a load average of 64 on 32 cores), so it doesn't show that failover is flat. In the simulator, where nothing waits for a core, a story holds 16 nodes to 500 ms.

## What gives out

1. **The slowest VM's tunnel, first.** On 15 nodes at scale 1.8, one VM alone dropped packets, with its tunnel at 0.85 cores and 0.46 cores stolen by the host, while most others' tunnels were under 0.7. At scale 3, nearly all the failed requests named it or one other node. Shards are placed by count, so a slow node gets a full share, and with more nodes the slowest is slower. No node's own process used more than 1.6 cores in any run.
2. **Every client still talks to every node.** A node received 2.1 packets for each append on 5 nodes, 2.9 on 15 and 3.7 on 50. On 50 nodes a link carries two requests a second, so nothing shares a packet, and TCP's acknowledgement of an answer goes alone: a client VM there, with a cluster to itself, sent 46,000 packets a second for 21,000 requests. Curing that means sending through a few nodes and forwarding from there, which costs a hop and is not built.
3. **False suspicions.** Once tunnels are full, heartbeats are late, and the epoch changes add work.

## What we got wrong

- **We blamed the nodes for the load generators' limit.** The first design's runs had 8-core client VMs. Our first run of the second design did too, and its waits grew past 10 s, with every client VM's tunnel at 0.99 cores. With the same load on 24 smaller VMs it was all served. Run that way, the first design lost 18 leases at scale 3, and not 2,164 as below, though with a less skewed load.
- **Trouble made work in the client, too.** At 0c7c61f, 50 nodes at scale 6 fell behind from the first second, some client VMs sending a third of their share. Reading the code, we found that each link which opened, fell silent or recovered made its session visit all 2,560 shards. It now visits those with work. In the same run the nodes spent about a tenth of their time on routes, since each ping on a quiet link fetched changes that the client already had; a ping now names its version (9d918c5). Scale 6 is still too much.

## The design that lost

Every node had shards in common with every other, and sent each 20 heartbeats a second. Commit efe5c02 has it. This is what we wrote of it then.

### Its machines

They were small VMs joined by user-space tunnels, with a round trip of 0.6 ms and a sync of 0.5 ms. Each node had a 4-core VM, and the clients had 4, 12 or 36 more, of 8 cores. Packets are dear there. At scale 1 a node's own process used 1.2 cores, its tunnel 0.7, and its whole VM 2.7 as seen from inside, while the host charged it all 4. A tunnel began to drop packets at about 75,000 a second each way. Speeds differ between VMs and between runs, and each row below is one run of 35 to 58 s, at commit 9ff3ff3. So trust the shape more than the figures: real network cards should carry more.

The clients ran with `bench --part`, and `bench merge` checked all their records together. For 15 and 50 nodes the shards, streams and services were multiplied by 3 and 10. Watchers of a whole group were kept to 10 or fewer, since their traffic grows with the square of the scale. Both changes lighten the larger runs: there were 3.1 deliveries for each append on 5 nodes, but 1.5 and 0.5 in the runs that held on 15 and 50.

### Five nodes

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

### More nodes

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

### What gives out

**Packets, first.** Where we counted, nodes that were failing moved 70,000 to 80,000 packets a second each way and their tunnels dropped some. Their own processes used no more than about 1.5 cores. Three things make the packets for each append grow with the cluster.

1. **Every node talks to every other.** We expected the clients' connections to be the limit, but on 50 nodes at scale 1.5 they sent only 14,000 of the 40,000 packets that a node got each second. The rest came from other nodes, though each wrote only 4,500 appends a second. A node's shards have their replicas all over the cluster, so a turn's batch is split among 49 peers where it was split among 4, and hardly anything shares a packet. Sending to peers and receiving from them was 40% of a node's profile, and writing to clients 11%.
2. **Every client talks to every node.** A node has a connection for each client, so 15,000 at scale 10, each nearly idle and each pinged. On 15 nodes at scale 3, a third as many clients took the failed appends from 8% to about 2%, and nearly ended the dropped packets.
3. **Trouble makes traffic.** A client that hears nothing from a node for 500 ms pings all its other nodes to find a relay, and then dials rivals and tunnels. In the collapse on 15 nodes, a node had 7,500 connections for 4,500 clients. So a cluster that falls behind gets more to do.

Shards are also placed by count and not by load, and at scale 10 the hottest stream alone is about 67,000 appends a second, over twice a node's fair share. We never got far enough to see that limit by itself.
