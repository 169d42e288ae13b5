# Forwarding, in place of tunnels

## The problem

A client that couldn't reach a writer dialled it through another node, which copied bytes. That took trial connections, relays with a budget of their own, and a second TLS handshake inside the first.
An independent review counted 18 durations and about 13 devices in the client for it, and the README listed a hole: leaving a frozen relay could take 2.5 s. A relay had also [run a node out of descriptors](budgets.md#relays-to-a-silent-node), we think. And the simulator knew of relays only as a longer wire.

## What we built

A request may name the member that it is for. The node that gets it passes it on, with the serial of the client's token, over a channel that all its clients share. This is part of the protocol, so the simulator loses, repeats and reorders it like the rest.

These options were weighed on paper. Only the chosen ones were built.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| Who picks the node? | The client. | The forwarder, by its map. | The client must know it anyway, to resend at a failover. It also serves reads at followers, and status. |
| Envelopes can be lost or repeated. | A channel numbers its batches, and breaks at a gap. | Sending each request by itself. | A repeated write could be answered BUSY, reported as refused, and stored by its copy. A watch could skip events. |
| | | Resending what was lost. | The client already resends after a broken connection. Real links lose envelopes only when they break. |
| How does a channel begin? | Each end draws an id, which costs a round trip. | Counting channels for each boot. | The target would have to remember every boot for ever, or serve a repeated first batch twice. |
| How many channels to a target? | Three: renewals, writes, reads. | One. | A review had shown 15 MiB look-ups costing another tenant its leases. |
| When does the client move its work? | When a forwarded ping has been answered. | After a second of silence. | A node that is only slow would be sent everything twice, by every client. |

A progress mark needed care. The client bounds a mark's age by its last round trip, but that now reaches only the forwarder. So the forwarder adds the time since the last of its own batches that the target had seen. That is up to 100 ms too much on a quiet channel.

## The client

A node has one link, in one of five states, drawn in `session/link.go`. Six of its durations went.

| | before | now |
| --- | --- | --- |
| from a cut to the first request by another way | about 1 s, or 2.5 s for a node that had been slow | 0.5 s if TCP reports loss, else 1 s |
| leaving a forwarder that has frozen | 0.65 to 2.5 s | 0.5 s |
| new connections for that | one to the relay, and one from it | none |

These are the timers, which the session's tests hold it to. One thing got worse: if a proxy swallows the bytes of every link and still acknowledges them, the client now dials afresh after about 3 s, where a trial connection took about 2. A request about tokens is not forwarded, so it needs a direct link.

## What the simulator found

Some of its clients now start cut off from a node or two. The first 1,500 seeds broke no promise, but one showed an old fault: a watch that was catching up at a follower with a stuck disk got progress marks for ever, and never moved. Marks that show no progress no longer count.

## Tests that went

The tests of relays and tunnels went with them. Each has a counterpart in `session/detour_test.go`, `stories/forwarding_test.go` or `test/`: rights, revocation, budgets, members only, and a forwarder that freezes.
We first closed any link after 5 s of silence, and shortened `TestAFrozenNodeKeepsTheLinkThatItsWorkIsQueuedOn` to match. An independent review found that weaker, and that every client of an overloaded cluster would redial at once. The test is as it was again, and a client with no healthy link replaces one every 3 s.
