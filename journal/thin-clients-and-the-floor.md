# Nodes are measured through thin clients, beside a floor

The bench's Go clients were nearly half of the calm p99 that it reported: 29 to 37 ms, against 16 to 22 ms with a prototype's thin clients, at failover.json's calm load on 32 threads. So a gain in the nodes could hide behind the generator.
And a node's cost had no yardstick in the repository. The prototype had both, but its own workload parser, load and histograms, a hand-written codec, and no credit. It checked no answer.

Now `tideline bench --api thin` has the clients, `lab/floor` is the server, and `make floor` prints both.

## The choices

| question | chosen | the other way |
| --- | --- | --- |
| Where thin clients plug in | Behind the bench's `caller`, run by the pacer's own goroutine. The plan, leases, recorder, checker and report are the bench's. | A generator of their own, as in the prototype. It is a second copy of the load, and checks nothing. |
| Deliveries | Recorded inside the loop, as they arrive. | A goroutine for each watcher, woken for each delivery. Not built: that is one of the costs to be left out. |
| The codec | The generated one, with reused messages. | By hand, as in the prototype. That fell behind the protocol within a release. |
| Credit | Heeded. A wait for it is part of the append's wait. | Resending after 2 ms, as the prototype did. With about 20,000 appends in flight its rate collapsed. |
| The floor's sockets | `lab/bench/netloop`, shared with the thin clients. | The server's poller. A yardstick must not change with what it measures. |
| Starting the floor | It takes `tideline serve`'s flags and answers a status request, so `localcluster` starts and meters it like any node. | A launcher of its own. |

The floor keeps the prototype's design: TCP, rounds of 1 ms, one batch for each round, appends to a file with `fdatasync`, and 3 ms between a watch's deliveries.
Its acknowledgements name the writer and its entries have times, as the protocol now asks.
