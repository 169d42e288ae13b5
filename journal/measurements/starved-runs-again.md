# Failures that had been put down to starvation, staged again

Earlier runs left failures that nobody had traced. Their logs are gone, so what follows shows causes that give the same symptoms, and can't prove that those runs had them. One was [a bug in the cluster](../bugs/second-lossy-node-keeps-its-shards.md).

## Live leases

[Two starved runs](../ten-times-harborline.md) lost 4,358 and 566 live leases, and [another](../reviews/marks-and-revisions.md#not-shown) marked 2,028. Nodes and clients had been starved together. Here five nodes shared one core, the clients had others, and spinning processes starved one side for 20 to 45 s. The loads are cut down from `limits/small-herd.json`, and all but the first have TTLs down to 3 s.

| what was starved | generator's lag, p99 | live leases marked | lost |
| --- | --- | --- | --- |
| the nodes, by the load alone: 375 clients | 0.5 s | 0 | 0 |
| the nodes, down to 0.2 cores: 150 clients | 5 ms | 0 | 0 |
| the nodes, down to 0.3 cores: 700 clients | 1 ms | 0 | 0 |
| the same, with 75 gRPC callers | 14 ms | 5 | 0 |
| both, by the load alone: 1,050 clients | 15 s | 12,813 | 0 |
| the clients, with TTLs of 3 and 10 s | 40 s | 5,240 | 0 |
| the clients, with TTLs of 3 s | 46 s | 420 | 2,760 |

Leases were lost only when their holders stood still for longer than a crowd is held. The last run looks like the old ones: the bench blamed only 165 holders for running late. It counts a renewal as tried once it has begun, but the client's own errors say that it then didn't run for up to 29 s. `TestCommands` was not starved again.

A lead remains. A node doesn't count connections that it has yet to accept as a reason for doubt, and a Go client gives a dial at most 3 s. We could not make that cost a lease.

## The rest

| failure | what we ran | result |
| --- | --- | --- |
| After all nodes were frozen for 12 s, an append waited 23.9 s. | That freeze, twice in each run, on two cores | 18.7 and 23.8 s with the cores full, and 13.3 s twice at about a quarter of the load. No epoch changed for it, and no lease was lost. The nodes rationed appends, and [the backlog drained with the spare capacity](../bugs/overload-drains-slowly.md). |
| [Hundreds of epochs changed between failover.json's faults.](the-last-failovers.md) | Six runs of its load at scale 0.05, with six faults each | They had 99 to 104 such changes, and the logs have as many writers moving home late. Repeated faults double a probation, until it ends after the time that the bench gives a fault. |
| [Five dead leases were held until 35 s after a kill](the-last-long-runs.md), where the rest went at 26 s. | That load and kill, on 12 seeds of the simulator | In 11, the held leases expired at 26 s. In one, the abandoned leases were taken for a crowd from 16 to 36 s, and 50 expired at 46 s. That guess delays no mark, and the guarantees allow it. |
| [A node with a damaged log and Raft log took 41 s to be whole.](../reviews/packs-and-groups.md) | That damage nine times on five nodes, five of them under load | Not reproduced. Status was clean within 2.5 s. |
| [A lease lapsed 2.8 s late, and a node kept its packs.](../reviews/the-last-check-from-outside.md) | Nothing for these alone | Not traced. |
| [Runs of limping, zones and the balancer fell 10 to 15 s behind.](the-last-figures.md) | Nothing: they need the whole machine. | Not traced. |
