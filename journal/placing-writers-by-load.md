# Placing writers by load

## The problem

Each node wrote the same number of shards. Harborline's traffic is uneven, so the busiest node took 1.27 to 1.40 times the mean in three runs, and losing it was the worst failover.

## The design

A shard has three homes, which already hold its history. The first writes it, and the second takes over. So the order of the homes places the writers, and also plans for the loss of any one node. Changing the order copies nothing.

Writers report each shard's requests to the epoch store's leader, which reorders homes at the end of a window (`placement/balance.go`). Three rules keep it from chasing the load:

- It begins when two nodes differ by 10% of the mean, and goes on until they differ by 3%.
- The window is 10 s at least. It doubles after each plan that moves a writer, and halves after each that doesn't.
- It plans nothing while the cluster is overloaded, or while some shard's load is unknown.

We built only this design. Moving homes as well would allow a closer balance, but would copy history.

## Figures

The busiest node against the mean, in `workloads/failover.json`, with the two commits run in turn:

| | |
| --- | --- |
| by count (f6971e2) | 1.27, 1.29, 1.40 |
| by load (a3b9c75) | 1.04, 1.06, 1.09 |

## Machines that differ in speed

On separate machines of one size, speeds differed twofold. With equal shares the slow ones rationed for whole runs, while others had room. A slow node is [relieved](../ARCHITECTURE.md#words) only of all its writers at once, which a busy cluster can't afford.

The leader now also samples each node's **strain** from its heartbeats (`placement/strain.go`). That is the share of its time in turns, plus 0.3 if it rationed or was overloaded for most of the window, or 0.15 if it was only busy. No message changed. From the strain and the requests it predicts the strain at another load.

- Up to a strain of 0.6, shares stay equal, so a cluster with room behaves as before.
- Writers leave a node above 0.75 that has 0.2 more than another: at most half of a mean share in one plan, and never so many that the two change roles. The next plan follows in 10 s.
- Such a node gets load back only with 0.2 to spare, or once the cluster's load has fallen by a third. Giving any back doubles the window.
- Second homes are ordered in the same way, so a slow node inherits little in a failover.
- Most nodes being overloaded no longer stops a plan, if some node has room.

In the simulator, with one of five machines at 0.45 of the speed, or three at 0.5 and two at 1.6, the p99 was 34 and 157 ms after 35 s.

One pair of real runs had five nodes of one core each, and another program on one of those cores, at 0.22 of `silent.json`'s calm load. In both, that node was first relieved of all its writers. With equal shares it came back to a full one, the p99 rose to 290 to 545 ms, and it was relieved again. With strains it came back to half a share and stayed, at 29 to 105 ms.

| what went wrong | what it did | the change |
| --- | --- | --- |
| An eased node took load back whenever it was no more strained than the giver. | In the simulator its shards went from 12 to 3, 8, 3 and 6 in two minutes. | The margin of 0.2. |
| A step could leave the taker nearly as strained as the giver had been, and each second of rationing counted. | In a model of equal machines at 75%, up to 18 plans moved writers in 20 minutes. | No change of roles, and only rationing for most of a window counts. At most 4 plans. |
| The strain was fitted to the requests alone, but the loads of a plan include an amount for each idle shard. | On real nodes, a plan at a quiet start gave one node over half of the load. | Both count load in the same way. |
| A move towards equal shares was refused if the taker was predicted to be strained. | A node that only followed seemed to pay dearly for each request, and took no hot shard. | Only a node that is strained or was eased refuses. |
| Following was taken to cost a third of writing, and a node with little time in turns to have room. | Five real nodes with one full core each spend under half of it in turns. They passed load round, with 102 changes of epoch in 48 s. | 0.15, and the strain of being busy. |

A node still follows as many shards as before, so one that is too slow even for that is not helped. A new leader forgets which nodes were eased.

## What went wrong, and what is left

Our first version had a shorter window, and went on planning in an overload. With five nodes on two cores it made 13 epoch changes. A node's served requests then say how much CPU it won, and not how much is asked of it.

When a member joins or leaves, homes are dealt by count again, and the balance is lost until the next window ends. One shard that is busier than a node's fair share can't be balanced at all.
