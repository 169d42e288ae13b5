# Nodes are measured through thin clients, beside a floor

The bench's Go clients were nearly half of the calm p99 that it reported: 29 to 37 ms, against 16 to 22 ms with a prototype's thin clients, at failover.json's calm load on 32 threads. So a gain in the nodes could hide behind the generator.
And a node's cost had no yardstick in the repository. The prototype had both, but its own workload parser, load and histograms, a hand-written codec, and no credit. It checked no answer.

Now `tideline bench --api thin` has the clients, `lab/floor` is the server, and `make floor` prints both.

## The choices

| question | chosen | the other way |
| --- | --- | --- |
| Where thin clients plug in | Behind the bench's `caller`, run by the pacer's own goroutine. The plan, leases, recorder, checker and report are the bench's. | A generator of their own, as in the prototype. It is a second copy of the load, and checks nothing. |
| Deliveries | Recorded inside the loop, as they arrive. | A goroutine for each watcher, woken for each delivery. Not built: that is one of the costs to be left out. |
| The codec | The generated one, with reused messages. | By hand, as in the prototype. That is a second copy of the field numbers, which must follow every change to the protocol. |
| Credit | Heeded. A wait for it is part of the append's wait. | Resending after 2 ms, as the prototype did. With about 20,000 appends in flight its rate collapsed. |
| The floor's sockets | `lab/bench/netloop`, shared with the thin clients. | The server's poller. A yardstick must not change with what it measures. |
| Starting the floor | It takes `tideline serve`'s flags and answers a status request, so `localcluster` starts and meters it like any node. | A launcher of its own. |

The floor keeps the prototype's design: TCP, rounds of 1 ms, one batch for each round, appends to a file with `fdatasync`, and 3 ms between a watch's deliveries.
Its acknowledgements name the writer and its entries have times, as the protocol now asks.

## What was tried

**Every figure below is from four cores of a shared 32-core virtual machine, whose load average was 65 to 220.** Nodes, clients and checker all ran on those four. So the figures show that the tools work, and say nothing of the targets, which need a quiet machine.
The calm load is failover.json's with 3 s of warm-up, measured for 4 or 5 s. Only the first row's "before" had the full warm-up.

| change | before | after |
| --- | --- | --- |
| The floor sleeps, polls and syncs without telling Go's scheduler, uses `fdatasync` for `fsync`, and collects less often. These were not measured apart. | At scale 0.05, 1.38 server cores against the prototype's 0.9. One run each. | At scale 0.1, in turn: 1.34, 1.24 and 1.32 against 1.1, 1.2 and 1.3. |
| Thin pacers sleep in the same way, and not on a timerfd. | 0.81, 0.77 and 0.89 client cores at scale 0.1. | 0.53, 0.63 and 0.64, in turn with those. The prototype, which records nothing, takes 0.3 to 0.4. |
| A closed load is checked when it has ended. | The checker took 1.5 µs for each append on one goroutine, a cap of about 650,000 a second. The floor took 287,000, in one run. | It takes 0.05 cores during the load. The floor took 344,000, in one run. |

The wrong guesses:

- That Go's scheduler would not matter to the floor, since hiding sleeps from it had gained real nodes nothing. The first floor cost half as much again as the prototype, which would have flattered every ratio.
- That one seed gives both sides the same appends. It gave 374 and 385 in a small run: a pacer draws appends and look-ups from one sequence, in an order that depends on timing. The rates are the same.

## The first comparison

`make floor FLAGS='-scale 0.1 -duration 5s -go -against ...'`, at 15,000 appends a second. The median of three runs, and (the worst).

| | floor | real nodes | b18acb5's nodes | real nodes, Go clients |
| --- | --- | --- | --- | --- |
| server CPU for each append, µs | 92 (94) | 142 (143) | 135 (137) | 129 (136) |
| server allocations for each append | | 35 (36) | 36 (36) | 34 (35) |
| p50, ms | 4.0 (5.3) | 7.9 (8.2) | 6.9 (10.7) | 12 (1,759) |
| p99, ms | 14 (20) | 24 (61) | 22 (106) | 233 (1,914) |
| client CPU for each append, µs | 43 (46) | 39 (40) | 38 (39) | 52 (56) |

In two of the Go clients' runs the generator was starved. At this scale most of the CPU is the fixed cost of rounds and syncs, and an append has 0.3 deliveries, against 3.9 at full scale.

`make floor-capacity FLAGS='-runs 1 -node-cores 0 -duration 3s'`, once, before the second change above. One process played the clients and was at or near its limit against the floor, so those rates are not the floor's.

| load | floor: appends/s | its µs | real nodes: appends/s | their µs | their allocations | the clients' µs |
| --- | --- | --- | --- | --- | --- | --- |
| many-clients | 121,000 | 14.8 | 78,000 | 34.3 | 11.2 | 15 |
| pipelined | 344,000 | 2.9 | 173,000 | 14.9 | 10.9 | 3.0 to 3.5 |
| hot-many-clients | 137,000 | 8.8 | 111,000 | 21.9 | 10.6 | 9 to 10 |
| hot-pipelined | 424,000 | 2.2 | 219,000 | 10.5 | 8.3 | 2.0 to 2.7 |

Thin clients also ran through failover.json's four faults at scale 0.03, and through a burst that three nodes on one core rationed for 11 s. Both runs had every append acknowledged, and no violation.

## What is left

- At 15 µs for each append, eight cores of many thin clients offer about 530,000 a second. Nodes that take more will need the clients on another machine.
- Thin clients have no TLS, so they can't measure what that costs the nodes.
- They have no quiet sessions, so every node pushes routes to each of them. A failover costs the nodes more with them than with Go clients.
