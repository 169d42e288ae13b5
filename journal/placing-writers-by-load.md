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

## What went wrong, and what is left

Our first version had a shorter window, and went on planning in an overload. With five nodes on two cores it made 13 epoch changes. A node's served requests then say how much CPU it won, and not how much is asked of it.

When a member joins or leaves, homes are dealt by count again, and the balance is lost until the next window ends. One shard that is busier than a node's fair share can't be balanced at all.
