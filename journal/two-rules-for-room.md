# Two rules for sharing room

## The problem

An independent review counted four rules for sharing room: evicting the largest holder, for eight resources; package `fairshare`; the inbox's copy of that; and semaphores for reads, scans and DNS.
Another showed that they still failed both ways. A token could exhaust a node, and honest herds were refused. We ran its reproductions before changing anything. All still showed their faults, but for the slow handover, and the handshakes needed a larger crowd.

## What is in flight

A token has connections and bytes. Whatever can't be counted has a price in bytes. [docs/limits.md](../docs/limits.md) has the rule. These options were weighed on paper, and only the chosen ones were built.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| How do a token's watches leave room for its renewals? | No use may take over half of the bytes. | One undivided count. | The review had just found appends making renewals fail. Two uses at their limit can still shut out a third. |
| How much room does a read take before it is answered? | None. The answer is charged as it arrives. If it doesn't fit it is dropped, and the call waits for that much and asks again. | A slot for each kind of read. | A look-up can be 100 bytes or 4 GiB. A price that bounds the large ones lets a few dozen calls to a dead shard block the rest. The cost is that a herd fetches some answers twice. |
| Whom does a token's own need evict? | What hasn't moved for 3 s. | The oldest. | In a herd, the oldest is the reader that is nearest to done. |
| Where are forwarded watches and scans charged? | At the forwarder and at the target. | At the forwarder alone. | A token could have one node hold a budget for each member. A target that needs the room hangs up on that client's stream. |
| Which rule do the node's queues follow? | `fairshare`. | Eviction. | A queue drains within a few turns, and an accepted request can't be taken back. |

`--max-token-memory` replaces `--max-streams` and `--max-subscriptions`. `--max-connections` no longer bounds calls.

## Long turns

- Prefix subscriptions are indexed by their prefix, so a change no longer visits those that it doesn't match.
- The review proposed a few thousand subscriptions for a token in a shard. That doesn't bound records times subscriptions, and one popular service can need more. Instead a token has an allowance of deliveries in each turn, beyond which its watches catch up from the log.
- Marks go round subscriptions, 512 of a session's at a time. A closed session's are cancelled 4,096 in a turn.
- A TLS handshake computes only while it has one of a few tokens, and has none while it waits for its client.
- A handover's timers are packed as varints. Encoding and decoding 30,000 took 24 ms with CBOR and 16 ms after, in one run each on a very busy machine.

## Results

These are the review's reproductions, with TLS, tokens and three nodes, run once before. The machine was shared, with a load average of about 15 before, and 40 to 190 after. So waits and epoch changes say little, and favour the old code.

| | before | after |
| --- | --- | --- |
| Unread gRPC prefix watches of 240 MiB | 10 took the node from 677 to 4,130 MiB | 60 took it from 665 to 1,230 MiB. Each was refused as too large |
| 300 look-ups of 1 MB, each read at 1 MB/s | 3 connections closed | none |
| Marks in 20 s behind 100 prefix watches, where 10 are due | 2 | 9 or 10 |
| 4,000 gRPC watches of one token | 1,024 let in | all |
| 260,000 idle prefix subscriptions, three rounds: another tenant's longest wait; epoch changes | 52, 951 and 1,253 ms; 5, 6 and 8 | 158, 56 and 96 ms; 2, 0 and 1. Again: 138, 292 and 115 ms; 1, 3 and 1 |
| The same, with every subscription matching 200 changes a second | not run | 82, 65 and 98 ms; 2, 1 and 1 |
| 4,000 handshakes at once, three rounds, with old and new code side by side | 0, 11 and 10 epoch changes; 23 reports of a fault | none, and none |
| 1,500 handshakes: how long they took; another tenant's longest wait | 0.4 to 0.5 s; 131 to 151 ms | 1.2 to 2.2 s; 135 to 419 ms |
| A clean restart with 720,000 leases: another tenant's longest wait | 133 ms, where the review had seen 1.05 s | 166 ms |

The other tenant runs in the process that makes the handshakes, so part of its wait is its own.

## What is left

- **The reproduction with 260,000 subscriptions still sees epoch changes.** Once they are in place, turns take 6% of a core. Making them all in 1.6 s takes most of one, and on a starved machine the node is then reported short of CPU. A token's rate has no limit yet. We had no quiet machine to tell the two apart.
- A node that loses a shard ends all its subscriptions in one turn, and so does a forwarder whose client leaves.
- The handover was no faster with packed timers. An earlier change, by which a writer that stays keeps its timers, had probably removed most of the wait.
- A peer's handshake waits in line with the clients'.

## What we got wrong

- **Scans shared the bytes of answers.** Once the gateway's scans were charged to its callers, they could have filled that use, and then any unread answer would have closed its connection. They are a use of their own now.
- **An HTTP answer was charged twice for a moment,** as gathered and as unread. A test lost its connection by that, or by a budget too small for the JSON. We changed both.
