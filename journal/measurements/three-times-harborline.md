# Several times Harborline, on 8 to 25 machines

## The question

The log and the registry together have carried only one Harborline. One machine of 32 threads can't play more, since the clients alone take 13 cores for each.

**Do eight nodes of 8 cores carry `tenfold.json` at scale 0.3, with TLS and tokens, through a silent node? If not, what gives out first: a protocol thread, the test network's packets, or the clients?** The smallest cluster that answers it has those eight, and eight machines of 8 cores for the clients.

## The first try, at 081193fc

**No: they carry about 260,000 appends a second, which is 1.7 times Harborline.** The nodes were in three zones with no added delay, and had 1,024 shards. Three of the eight machines were about half as quick as the best. These are single runs, and only the last was checked.

| load | acknowledged, a second | p99 | a node's cores | its segments a second, in and out |
| --- | --- | --- | --- | --- |
| 3 times | 270,000 of 450,000 | over 30 s | 2.3 to 3.1 | 47,000 to 98,000, and 85,000 to 158,000 |
| 1.8 times | 260,000 of 270,000 | 18 s, and growing | 2.0 to 3.2 | 44,000 to 105,000, and 97,000 to 154,000 |
| `silent.json`, with 256 shards | all | 576 ms, with a median of 27 | 1.4 to 2.1 | 67,000 to 100,000, and 98,000 to 161,000 |

- **The slow machines' protocol threads gave out first,** with half of every machine idle. Such a thread took 0.88 of a core for about 28,000 writes a second, their share of followers' work, and 7,000 renewals. Its profile is flat: applying 25%, timers 14%, prefetching 13%, clients' requests 13%, the links 15%, and routes and maps 5%.
- **The quick machines had room and took no more.** All nodes wrote about equal shares.
- **The test network is close behind.** Its tunnel's busiest thread was 65 to 95% full on every node. At Harborline's own load, one slow node's network queued for a second or two every few seconds, and that made the p99. The spacing swung between 0 and about 10 ms, and came too late for those spells.
- In that run a node was cut off for 8 s, by mistake 0.6 s before the bench expected it. The waits of those seconds reached about 1 s, as calm ones did, and the run's longest was 1.75 s. All 7.5 million appends were acknowledged, no promise was broken and no live lease was lost.
- The clients took 3.5 to 4.5 of their 8 cores at three times the load, and were not the limit.

## The second question

The protocol thread has since become cheaper, and writers leave a strained node. A node has one protocol thread and one tunnel, and half of each machine was idle. **Do the same 64 cores carry three times Harborline as sixteen nodes of 4 cores, if not as eight of 8?** The answer picks the shape for 200 cores. The smallest cluster has both sets of nodes, which run in turn, and ten machines of 8 cores for the clients.

**No, by neither shape,** at 0268506d. These are single calm runs of 45 s, which were not checked. The hosts withheld up to half of a machine, and that changed by the second.

| nodes | load | acknowledged, a second | p99 | a node's cores | its tunnel's |
| --- | --- | --- | --- | --- | --- |
| 8 of 8 cores | 3 times | about 430,000 of 450,000 | 15 s, and growing slowly | 2.1 to 3.0 | 0.6 to 0.7 |
| 8 of 8 cores | 2 times | all | 7 to 10 s, from a backlog that stayed | 1.2 to 2.8 | 0.5 to 0.95 |
| 16 of 4 cores | 3 times | 320,000 to 380,000 | over 30 s | 1.3 to 1.6 | 0.5 to 0.8 |

Eight nodes now serve 1.6 times what they did, on another set of machines. Twice the nodes served less, and each client machine then moved 165,000 segments a second in place of 100,000: a client has fewer requests for each link, so a spacing gathers fewer. So the 200 cores are 25 nodes of 8.

## The third question

**What is the largest multiple that 25 nodes of 8 cores carry, with direct and with relayed clients, and what does the floor carry on the same machines?** A relayed client has one link whatever the number of nodes, so the model expects it to win here. It takes those 25, and 30 machines of 8 cores for the clients.

**Four times is served with relayed clients, and seconds late. The test network's packets are the limit, also for the floor.** These are single calm runs of 55 s at 0268506d, in this order, and none was checked. The p99 is that of one client machine, in each 2 s of the last 20. The least round trip was 2 ms, and the hosts withheld up to 3 of a machine's 8 cores.

| server | clients | load | acknowledged, a second | p99 | a node's cores | its tunnel's thread | its segments a second, in and out |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Tideline | direct | 4 times | about 490,000 of 600,000 | 25 s | 1.2 to 2.8 | 0.66 to 0.99 | 78,000 to 130,000, and 100,000 to 177,000 |
| Tideline | relayed | 4 times | all | 0.75 to 3.4 s | 1.8 to 2.9 | 0.79 to 0.98 | 67,000 to 102,000, and 109,000 to 201,000 |
| Tideline | relayed | 7 times | about 550,000 of 1,050,000 | over 30 s | 2.1 to 3.0 | 0.68 to 0.99 | 66,000 to 100,000, and 133,000 to 212,000 |
| Tideline | relayed | 2 times | all | 170 to 220 ms | 1.4 to 1.9 | 0.71 to 0.82 | 66,000 to 86,000, and 91,000 to 123,000 |
| the floor, without TLS | thin, direct | 4 times | about 540,000 of 600,000 | 11 s to over 30 | 0.6 to 1.1 | 0.58 to 1.0 | 71,000 to 130,000, and 82,000 to 155,000 |

- A tunnel has one thread, which is full at about 250,000 segments a second in and out together. Three of a machine's 8 cores were idle meanwhile.
- A relayed client sent 300 segments a second at twice the load, 225 at four times, and 128 with the spacing at its limit of 100 ms. The spacing should have left it about 25.
- The balancer did give the hottest stream's shard a node with only six others.
- Two more runs gave no figures. Two of the floor's servers ended at seven times the load, for a cause that we didn't look for, and one cluster was founded before all its nodes had started.

**Those counts of segments are about twice too high.** They are the kernel's for the whole machine, and the tunnel itself runs over TCP. We took the clients' links for the cause, wrongly. Counted by connection on one machine, a relayed client did keep to the spacing, and the relays' channels between nodes had eight times as many packets.

## The fourth question

Both ends of a channel now [keep to the spacing](../relay.md), and an overload moves followers less. **How much more do the same 25 machines carry at 503cc0ce, and which connections have the packets now?**

**About 780,000 appends a second, and no more in time.** This was another set of machines, with 24 for the relayed clients. Each row is one run.

| load | acknowledged, a second | p99 | a node's cores | its tunnel's thread |
| --- | --- | --- | --- | --- |
| 4 times, calm | about 590,000 of 600,000 | 14 s, and growing | 1.7 to 2.7 | 0.69 to 0.95 |
| 7 times, calm | about 780,000 of 1,050,000 | 25 s, and growing | 2.6 to 3.4 | 0.69 to 0.96 |
| 3 times, with `tenfold-faults.json` | all | 240 to 370 ms before the zone's loss, and 3.6 s at the end | 1.2 to 2.5 | 0.4 to 0.9 |

- **Bytes fill the tunnel as much as packets do.** Counted by connection at seven times the load, a node sent other nodes 86 MB/s in 10,000 segments, and got as much. By subtraction it sent its clients about 100 MB/s. The tunnel carried all that in packets of about 1,500 bytes, and plain TCP had filled one at 250 MB/s. Ten times the load would need about 265.
- At four times the load no node that we looked at rationed appends, and about 2% fell behind. We guess that those were the hottest shard's.
- In the run with faults, the silent node cost 4.7 s, and the restarts 1 to 2.2 s. The 17 nodes that were left of the zone's loss could not carry the load, and appends waited up to 28 s. The check found no broken promise in the whole load, but didn't end: we stopped the nodes while one part was still reading back.

## The fifth question

**At the last commit, does twice Harborline hold through `tenfold-faults.json` with default clients, by a check of the whole record? What do relayed clients gain there, and what does the whole `tenfold.json` do?** It takes the 25 nodes, one to add, 20 machines for the clients and one for the check.

**It is served and safe, but far from the aims, and two of three runs had a blemish.** These are at 3a736601, with TLS and tokens, 1,024 shards and three zones. Each had 48 million appends, and the check of its whole record found no broken promise in about 165 million observations. The hosts withheld 9 to 11 of the clients' 160 cores, and up to 4.7 of a node's 8.

| twice Harborline | direct, 1 | direct, 2 | direct, 3 | relayed | aim, for ten times |
| --- | --- | --- | --- | --- | --- |
| calm append p50, ms | 42 | 42 | 37 | 95 | |
| calm p99 of appends, deliveries and renewals, s | 1.4, 1.6, 0.6 | 1.8, 2.1, 0.4 | 6.2, 4.9, 0.5 | 0.7, 0.5, 0.5 | 0.05 |
| longest wait: the busiest node goes silent, s | 3.7 | 1.9 | 2.0 | 0.5 | 0.3 |
| a zone is lost and returns | 5.0 | 12 | over 30 | 15 | 1 |
| three restarts | 0.9 to 1.8 | 2.3 to 4.5 | 1.0 to 6.6 | 0.9 to 3.8 | 0.15 |
| a node is added | 2.2 | 1.4 | 2.5 | 16 | 0.15 |
| failed appends | 0 | 0 | 23 | 0 | 0 |
| live leases lost | 0 | 1 | 0 | 0 | 0 |
| the nodes' cores, in 4 s of warm-up | 32 | 32 | 30 | 39 | 110 |
| the clients' cores | 32 | 33 | 33 | 31 | |

- **The first run's two cuts came 16 s late,** by our mistake. So they fall partly in what it calls calm, and its first two events are not comparable.
- **The zone's return cost more than its loss** in the two runs whose seconds we looked at, and what followed reaches into "calm". In quiet spells of 8 s, one client machine's p99 was 100 to 350 ms. We guess that catching up and moving a third of the shards back fill tunnels that are already at 0.7 to 0.8. It was not traced.
- The 23 appends timed out after 30 s, around the zone's return.
- The lease was lost in the warm-up. Its renewal took 12 s, while one client machine did a third of its work. The bench's holder sends no other renewal meanwhile.
- Adding a node cost relayed clients seconds, here and at three times the load. That was not traced either.
- **The whole of `tenfold.json`'s calm load collapsed,** in one run with relayed clients. All 15,000 connected, and renewed about 185,000 leases a second of 200,000. The nodes stored about 480,000 appends a second of 1,500,000, on 2.6 to 3.4 cores each, with their tunnels at 0.72 to 0.96. It was not checked.

So **on this network the largest multiple that is served is three with relayed clients, and no multiple meets the aims.** The nodes were never short of cores, so what they would do on a real network is not known. The last four questions took about 380 core-hours.
