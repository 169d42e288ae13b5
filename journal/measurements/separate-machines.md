# Runs on separate machines

These answer [the two questions](../ten-times-harborline.md#two-questions-for-separate-machines). Each node had a virtual machine with 4 cores, and the clients had others. Their traffic went through tunnels, which took 1 to 1.2 of a node's cores. Hosts withheld 0 to 37% of a node's CPU, and machines can differ in speed by a factor of two. Every run began with a new cluster. The steps are those of `lab/machines/rehearse.sh`.

## Do five machines of 4 cores carry Harborline with one silent?

**Not with slack, on this network.** They acknowledged all of the load, but the longest wait was 1.7 to 3.5 s, and the aim is 250 ms. At 65% of it they waited 142 to 460 ms. The floor, which has no failover, kept a p99 near 100 ms at 80% of the load in five runs of six, and at all of it in two of four.

The load is `silent.json`, with 10 s of warm-up and 20 s measured, from Go clients on six machines. The node that wrote the busiest shard at the start was frozen for 8 s. The floor ran for 8 s with thin clients. There were three sets of machines, and the builds ran in turn on each. All figures are in ms.

| set | load | build | calm p99 | longest wait in the fault | p99 in the fault |
| --- | --- | --- | --- | --- | --- |
| A | 100% | b18acb5 (1) | 198 | 1,090 | 623 |
| | | 2d3205d (1) | 754 | 1,380 | 837 |
| | 60% | b18acb5 (1) | 95 | 362 | 115 |
| | | 2d3205d (1) | 65 | 235 | 113 |
| B | 100% | b18acb5, **with no fault** (2) | 4,060, 1,430, 1,190 | 5,020, 2,180, 1,560 | 1,370, 867, 377 |
| | | f918ee6 | 665, 877, 704 | 3,530, 2,060, 1,750 | 2,050, 402, 764 |
| | | the floor | 479, 82, 3,550 | | |
| | 80% | the floor | 97, 60, 101 | | |
| | 60% | the floor | 51, 56, 69 | | |
| C | 100% | 8efa1bb | 2,630 | 1,670 | 663 |
| | | the floor | 70 | | |
| | 80% | the floor | 1,610, 33, 31 | | |
| | 65% | b18acb5 (1) | 183, 68, 55 | 492, 257, 279 | 149, 94, 95 |
| | | 8efa1bb | 45, 93, 52 | 142, 280, 460 | 58, 126, 168 |
| | | the floor | 53 | | |

1. A fixed node was frozen, which need not have been the busiest.
2. The old bench doesn't name the busiest node, so my script froze none. The waits are those of the same seconds.

In all of these every append was acknowledged, P1 to P5 held, and no live lease was lost. Six runs at 65% on set B are missing: one client machine began 20 s late, so their records could not be merged. So are the first five on set A, which I cut off before they had written their records.

- **At 65% the new build's median wait is no better than b18acb5's.** Its spread is that of the machines.
- 65% is about 80% of the most that the floor usually held. There the calm p99 is within twice the floor's, and the p99 in the fault is 1.1 to 3.2 times it.
- At the full load a node used 1.15 cores, and moved 170,000 to 340,000 TCP segments a second. The tunnel's one thread was 55 to 81% busy, and hosts withheld 3 to 33%. So the limit here is packets. A network without tunnels was not tried.
- Set A showed clients' requests waiting 350 ms on nodes with idle CPU, which [larger batches](../short-of-cpu.md) address. Sets B and C have that change.

## Does capacity grow with the nodes?

**Yes: 18 nodes carried three times what 6 did**, at like waits, through the loss of a node and of a zone. The load is `scale/pipelined.json`: appends alone, from clients that pipeline, with no watchers or leases. It ran at 2d3205d, with 1,024 shards, three zones and Go clients on 14 machines. It was cut to 40 s, with a node and later a zone cut off for 8 s each. The six were six of the eighteen, and the two sizes ran in turn.

| nodes | appends a second | calm p99, ms | longest wait: a node | a zone |
| --- | --- | --- | --- | --- |
| 6 | 150,000 | 38, 58, 35 | 239, 189, 418 | 1,780, 894, 1,600 |
| 18 | 450,000 | 50, 76, 66 | 257, 518, 625 | 2,310, 619, 1,560 |
| 6 | 240,000 | 371 | 1,260 | 3,640 |
| 18 | 720,000 | 298 | 5,950 | 6,650 |

Every append was acknowledged, and P1 to P5 held in all eight. The last two are beyond what either size carries with slack.

Single calm runs of 8 s show where the network ends. These are the ranges of one client machine's p99 in each 2 s, and their records were not checked. The floor had thin clients.

| nodes | appends a second | the floor, ms | Tideline |
| --- | --- | --- | --- |
| 6 | 210,000 | 22 to 61 | 142 to 468, with 37% of one node's CPU withheld |
| 6 | 300,000 | 61 to 543 | 315 to 469 |
| 6 | 450,000 | fell behind | 1,610 to 3,520 |
| 18 | 525,000 | 26 to 32 | 56 to 110 |
| 18 | 750,000 | 54 to 1,020 | 128 to 629 |
| 18 | 1,125,000 | fell behind | 790 to 1,020 |

### A zone's return cost more than its loss

In all six lighter runs, the longest wait came after the zone was back. The loss itself cost 208 to 700 ms with six nodes, and 383 to 1,400 with eighteen.

Writers began to move home 0.6 to 1.7 s after the return, while those nodes were still taking up their epochs. A single node gets 4 s. Probation is cut short if another node has had trouble since, and the nodes of a zone come back some milliseconds apart, so each counted the next as such a node. The other's trouble must now be half a second newer. `TestAZoneThatReturnsWritesNothingDuringItsProbation` failed before that. The gain was not measured on these machines.
