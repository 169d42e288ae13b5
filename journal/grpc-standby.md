# A standby tells a gRPC caller when to move, and callers spread by comparing two nodes

## The problem

A gRPC caller whose own node went silent waited for its pulse's timeout of 400 ms, and then for a dial. The cluster had moved that node's shards after 50 ms. The bench hid part of this: its client scouted for another node after 100 ms, which the packages never did. And callers stayed where a restart had left them: 13, 17, 0 and 0 on four nodes, in a review's test.

## Failing over

| way | verdict |
| --- | --- |
| A faster pulse, and a shorter timeout | Reasoned. An idle client would cost 50 packets a second, and every pause of its loop or of a busy node would move it. |
| Compare two pulses, as the Go client's twins compare pings | Reasoned. That needs the round trip's history, and was the cause of [churn under load](relay.md#what-went-wrong). |
| **Ask a second node** | Built. It already has the cluster's verdict, which two nodes must share. The call is silent until then, so it costs no packets, and no timer of the caller's is involved. A busy loop or a slow link can't trigger it. |

- **Only a change counts.** In a split, a caller may have gone to the minority on purpose, since only that side serves its shard. A standby that kept calling it back would starve it.
- **Nobody moves in an overload,** or on the word of a node that is out of touch itself.
- **A node that stalls for 40 ms now loses its callers,** and a write that was cancelled there would have an unknown outcome. So the old connection stays for 400 ms, for the writes that are under way. Appends, registrations, reads and watches go at once.
- **A client heeds its standby only if it has not moved for 10 s.** That came after the figures below. With six clusters on three cores, a client with 4,200 watches found no node that would keep it for a minute, and each move starts them all again. The standby was not shown to be the cause.
- **A member follows** if the silent node is its own. Otherwise it would wait a quarter of its TTL.
- **A client that seldom calls has no standby.** It would double the connections of scripts and idle processes, which a failover seldom meets.

The standby is the twin that [renewals](package-renewals.md) had, so a node of 0.4.0 still gives a warm connection. It now is the *next* address, and not the one before: with the client going to its twin, the two directions had it go back and forth between two nodes.

## Spreading

Nodes don't know each other's callers, and behind a balancer a caller can't choose its node. So a node gives one caller at a time its own count, and that caller asks some other node, which takes it if it has a fifth fewer and at least two. Nothing is added to heartbeats, and the rule is written once, in the node. A node starts one such look a second, or one for each caller in two minutes if that is more, and four times as many while they succeed. A timer in each client was the other way, and 10,000 of those would either dial all the time or take many minutes.

Members' addresses come with each mark. A client uses them only if its node's own address is the one that it dialled. So it never goes round a balancer or a tunnel, and needs no option for that. A client that knows one name for many nodes looks that up again at each look.

## Figures

One process made 200 appends a second to three nodes on three cores, and its own node was frozen three times. These are the longest waits, in ms.

| | 081193fc's package | with a standby |
| --- | --- | --- |
| Node.js | 534, 456, 551 | 73, 31, 37 |
| Python | 442, 550, 527 | 151, 34, 37 |

[The batches' entry](grpc-batches.md#figures) has the waits under load. In the review's test of spreading, 30 clients were 23, 7 and 0 after the restarts, and 11, 9, 8 and 2 when a fourth node had just passed that test.
