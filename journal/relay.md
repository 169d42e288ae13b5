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

So all work now goes by one twin, and the client leaves it when the routes that its standby pushes show that its node has lost its shards. The same rule takes clients off a node that is only slow, or is stopping. That met the aim, so the resending was not built, and a forwarded request is still served at most once.

## What went wrong

- **A second writer to one connection breaks the bound on staleness.** A client takes a progress mark to have left its node after every request that was answered before it. The relay's answers and the turn's can overtake each other, by up to twice the spacing while one side holds them. We found that by reading, before any test did. Each mark of a relayed session now ages until it is encoded, so clients of 0.4.0 need no change.
- **The first version saved almost no CPU:** 6.3 cores against 6.5, at a fifth of Harborline. The poller takes clients for a crowd only if many had been quiet for 40 ms, and one that sends everything on one link never is. So rounds came twice as often. It now counts a connection once for each node that it names.
- **A cancelled watch must give its budget back in the same turn,** or a token at its limit could lose a watch that moves. So the node keeps the charges, and not the relay.
