# Runs on separate machines

These answer [the two questions](../ten-times-harborline.md#two-questions-for-separate-machines). Each node had a virtual machine with 4 cores, and the clients had others. Their traffic went through tunnels, which took about 1.2 of a node's cores. Hosts withheld 0 to 37% of a node's CPU, and machines can differ in speed by a factor of two. Every run began with a new cluster. The steps are those of `lab/machines/rehearse.sh`.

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
