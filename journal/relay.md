# A relay outside the turn, on the forwarder's channels

## The problem

Every gRPC caller, and every Go client behind one address, went through [a forwarder](forwarding.md) inside the node's turn, which decoded and encoded each message. Behind one address the nodes took 1.34 times the CPU, and a silent node cost 302 ms.

## The design

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| What joins a relay to a target? | The forwarder's channels, with the same bytes on the wire. | A client's session to each node, as in a review's trial. | Nodes of 0.4.0 must relay and be relayed to, so the channels would have stayed beside the new sessions. Their ways round a cut, tenants' shares and reports on stuck renewals each came from a bug. Nothing is gated by a cluster version. |
| Where does it run? | On the socket threads, one at a time, under a lock that no turn takes. | A thread of its own. | That would be one more wait in each direction, and one more queue whose lag must hold leases. A slow relay now holds up the reading, which the node already measures. |
| What does it know of its node? | An outlook that each tick posts: the view, the spacing, and how long input counts as fresh. | Reading the node's state. | They share no memory that changes, so the simulator can run them in any order. |
| Who picks the writer, and resends? | The client, as before. | The relay, in the round that brings a new map. | See below. |

## The relay resends nothing

The plan was for the relay to keep each request, and move it at a failover. That needs rule 19 to allow a second attempt, and a second copy of the client's logic for a watch's cursor. We first looked where the wait went.

Clients whose relay lives already hedge through it, so their appends are parked at the successor before the map comes. The long waits were those of clients whose *relay* had died, which no relay can help: they waited for three times their learnt patience, and that grows with the load. Their work was also spread over both twins, so twice as many were hit.

So all work now goes by one twin, and the client leaves it when the routes that its standby pushes show that its node has lost its shards. The same rule takes clients off a node that is only slow, or is stopping. That brought the wait to about the aim, so the resending was not built, and a forwarded request is still served at most once.

## What went wrong

- **A second writer to one connection breaks the bound on staleness.** A client takes a progress mark to have left its node after every request that was answered before it. The relay's answers and the turn's can overtake each other, by up to twice the spacing while one side holds them. We found that by reading, before any test did. Each mark of a relayed session now ages until it is encoded, so clients of 0.4.0 need no change.
- **The first version saved almost no CPU:** 6.3 cores against 6.5, at a fifth of Harborline. The poller takes clients for a crowd only if many had been quiet for 40 ms, and one that sends everything on one link never is. So rounds came twice as often. It now counts a connection once for each node that it names.
- **A cancelled watch must give its budget back in the same turn,** or a token at its limit could lose a watch that moves. So the node keeps the charges, and not the relay.
- **Clients went from twin to twin while CPU was scarce.** On [five small machines](measurements/five-small-machines.md), relayed clients collapsed at a load that direct ones survived. With five nodes on two cores, 240 clients left a twin 379 times in 10 s for answering a ping later than the other, and sent all their writes and watches again each time. Relays also ended 356 streams of renewals to try another way, and each costs its client the way to that node. Now a client doesn't compare twins while its node states a spacing, nor within 5 s of such a move, and a relay keeps its ways while the spacing is over 25 ms.

| five nodes on two cores, 24,000 appends a second | left a twin | streams ended | p99 in the last 2 s |
| --- | --- | --- | --- |
| relayed, before | 379 | 356 | 6.7 s |
| relayed, after | 100 | 0 | 4.2 s |
| direct | | | 0.4 s |

Those are single runs of 10 s that began with a backlog, and two more at 30,000 a second went the other way (3.2 s before, and 8.8 with only part of the fix). So the churn was less, but it was not the cause. [Five small machines](measurements/five-small-machines.md#the-second-try-at-db4f6bf0) at 70% of the load still had a p99 of 8 to 9 s relayed, and under 0.5 s direct.

**The cause was that a link between nodes had one client's share of a socket thread.** The forwarding lanes are ordinary connections. A thread that is short of time reads each ready connection once in a pass, stops after one read if its slice is over, and writes in the same way. A pass over hundreds of clients then takes tens of milliseconds, so a link that carried a twentieth of all the traffic moved one buffer in that time. The backlog lay in sockets and in the relay's queue, where no node rationed for it.

Such a link is now `Shared`: every round serves it, out of turn and beyond the slice, with a peer's allowance. The channel's window bounds that work. Each envelope of forwarded writes is also timed in the inbox, where only every sixteenth was, so their wait counts towards rationing.

| `silent.json` at scale 0.22, with `--relay`, five nodes on four cores | calm p50 | calm p99 | longest wait |
| --- | --- | --- | --- |
| 0.4.0's forwarder | 1,963 | 6,996 | 8,266 |
| the relay, before | 411 | 1,494 | 2,135 |
| the relay, with shared links | 74 | 151 | 696 |
| direct clients, six runs | 39 to 99 | 121 to 465 | 399 to 1,291 |

Those are in ms, from single runs of 11 s on a shared machine.

## Figures

`silent.json` at half the load, shortened to 13 s, on a quiet machine of 32 cores with logs in memory. 5a5ee95c and 573656ec ran in turn, each with its own clients. That is before the change of [pacing](cost-of-a-round.md) that followed.

| clients | server cores | calm p50, ms | calm p99, ms | longest wait for a silent node, ms |
| --- | --- | --- | --- | --- |
| direct, before | 6.3, 5.4, 5.3 | 6.4, 6.2, 6.2 | 13, 11, 10 | 63, 64, 66 |
| direct, after | 5.8, 5.7, 5.5 | 6.4, 6.3, 6.2 | 11, 10, 10 | 56, 56, 58 |
| behind one address, before | 9.7, 8.9, 9.2 | 7.9, 7.0, 7.2 | 21, 15, 18 | 134, 98, 121 |
| behind one address, after | 7.0, 6.6, 6.9 | 9.8, 9.5, 9.8 | 15, 15, 16 | 86, 90, 77 |
| gRPC, before | 17.6, 18.1, 18.3 | 15, 14, 12 | 69, 70, 60 | 459, 167, 205 |
| gRPC, after | 18.1, 18.3, 18.2 | 11, 10, 13 | 46, 41, 52 | 215, 454, 172 |

- **Behind one address, CPU went from 1.7 times the direct clients' to 1.2. The aim was 1.1.** Part of that gain is the longer rounds, which cost 2.5 ms of the median. In a profile, the rest is about one third system calls on the channels' links, and the remainder is spread over copying and the targets' sessions.
- **A silent node costs 1.3 to 1.6 times the direct wait,** against an aim of 1.5.
- **gRPC gained no CPU and no failover.** Its cost is in grpc-go and the scheduler. Callers whose own gateway goes silent wait for their pulse's timeout, which only a standby in the caller can shorten.

## Should the Go client use a relay by default?

**No.** `Config.Relay` is the option, and it stays off.

These are single runs of 3 to 5 s on 14 cores of a shared machine, with the exchange and the new pacing. Each cell has direct clients, and then relayed ones.

| load | calm p50, ms | calm p99, ms | a silent node, ms | server cores | client cores | segments an append |
| --- | --- | --- | --- | --- | --- | --- |
| `silent.json` at a quarter | 5.1; 8.1 | 15; 25 | 138; 121 | 6.1; 7.2 | 4.6; 4.1 | 4.7; 5.2 |
| `scarce.json` at a quarter | 33; 64 | 81; 158 | 210; 252 | 4.9; 5.8 | 4.6; 3.9 | 2.7; 2.4 |
| 3,000 clients, 22,500 appends a second | 4.9; 6.7 | 14; 25 | 107; 365 | 5.5; 6.9 | 3.8; 3.8 | 6.8; 8.5 |
| one stream, 50,000 a second | 2.5; 4.2 | 6; 12 | | 3.5; 5.4 | 4.1; 3.9 | 2.1; 2.4 |

With 3,000 relayed clients the generator itself was 130 ms late, so that wait is partly its own. 10,000 relayed clients were not measured.

It adds under 4 ms to the median while packets are plentiful, but **on five nodes it won nothing for the cluster,** not even with packets scarce, where a review's trial had. That trial's relay had one connection to each node, which carried its acknowledgements both ways. Ours has three lanes each way, and a relayed client's own node answers in a packet apart from the relay's. We have not shown that those are the cause. Five nodes are also the relay's worst case, since a direct client of 25 has five times the connections. That was not measured, so "only when the cluster is large" remains open. Hedges, pushes, informants and detours all stay, since relayed clients use them too.

Three more pairs on the machine of 32 cores were discarded, since its host withheld 4 to 16 cores in nearly every run.
