# One rule for names

Every TCP dial of the Go client, the commands and the nodes goes through `internal/netdial`, whose package comment states the rule.

## The problem

A review replayed three reports from other systems, with a network namespace for each machine and two name servers. All three applied.

| situation | before | cause |
| --- | --- | --- |
| One machine is lost, with a node and the first name server | No new process was served in 20 s | A look-up takes the resolver's 5 s to pass the dead server. It counted against a dial's 1 to 3 s, was cancelled with the dial, and began again at the dead server. |
| One name lists all nodes, and the first address is dead | A Go client was never served, and a new node never joined | `net.Dialer` tries addresses in turn, and gives the first at least 2 s. Each dial began at the first again. |
| A pod's name is missing | 95 queries a second from each node | Every link redialled after 100 ms, and with Kubernetes's search list a look-up is ten queries. |

So the loss of one machine stopped the main job, which no test had seen: ours all dial IP addresses.

## The choices

- **One table for the process**, not one for each client or link. A node has six lanes and a gRPC connection to each peer, and the bound on queries is for all of them together. A command also makes short-lived clients, each of which would otherwise wait out the dead server.
- **A look-up gets 50 ms before kept addresses are dialled.** The review proposed dialling them at once. But a client may not have dialled a name for days, and in Kubernetes the address may be another pod's by then. With sound name servers the head start gives the old behaviour, and with dead ones it costs one dial 50 ms.
- **"No such host" keeps the old addresses too.** A name server that has just restarted says that of names that exist. The cost is that a missing pod's old address is dialled until its name returns.
- **So the caller must check who has answered.** Nodes [already did](bugs/wrong-node-at-a-name.md). The Go client did not: a link to one member's name that reached another member stayed healthy, and was never dialled again. It now takes the routes from such a link, closes it, and says who answered. TLS checks the name, as before. A bucket on plain HTTP, and `--check`, can't check: while look-ups fail or take over 50 ms, they trust the name's last address.
- **A look-up at most once a second**, with no back-off. A pod that returns at a new address is found up to a second later than before. A longer gap would delay that more, and a shorter one exceeds 20 queries a second.
- **Only nodes repeat a SYN every 100 ms** (`Dialer.Repeat`), as they did. All clients of a dead node dial it at once, and a distant client would open three connections for each that it needs. A dial now keeps its first attempt at every address open: with only the newest two, a distant node behind a dead first address would never be reached.
- A longer timeout for dials would have passed the first case, but slows every failover, and mends neither of the others.

The bucket had a milder form of the second fault, by reading: its library's 30 s were split among the addresses, so each new connection lost 10 to 15 s to a dead one, of a request's 15 s.

## The packages

The TypeScript and Python packages had the first fault, with 0.4 to 1.6 s for a dial, and follow the same rule in `names.ts` and `_names.py`. They differ in three ways:

- **Each IP address is one more node to try.** They already move on after 0.4 s of silence, which also passes a frozen node that accepts connections. A group's member and a lease's second connection can then choose their node too.
- **A name is looked up again only once one of its addresses has failed.** Every call names its cluster, so an address that has passed to another pod fails as well. After a failed look-up the gap is 2 s, since a client may have several names.
- **Each client has its own table.** Python looks up on a daemon thread: the event loop's own threads may all be busy, and `asyncio.run` waits for them at its end.

Each package's own tests replace the resolver, and "certificate for a name" in `TestPackages` has TLS.

## Results

The review's own scripts, once each, on three busy cores:

| situation | after |
| --- | --- |
| A node and the first name server are lost | A running Go client waited at most 0.08 s, and kept its lease. A new one was served after one look-up, in 5 s. |
| The first of a name's addresses is dead | A new Go client was served in 0.1 s, and the new node joined. |
| A pod's name is missing | 10 queries a second from each node |

## Tests

`internal/netdial`'s tests start a name server of their own. `TestAnErrorSaysThatNoNameServerAnswers` and `TestALinkThatReachesAnotherMemberIsDialledAgain` are the client's.
