# Links after a silent partition

An outage lasts until the links are back, and TCP is in no hurry. While packets
vanish it doubles its wait between retransmissions, from 200 ms, so a connection
can sleep through the end of a partition for as long again as the partition lasted.

`go test -v -run SilentPartition ./internal/server/transport` shows it. A socket filter drops
every packet for one end, while the other sends every 50 ms. The table has the time
from the end of the silence to the first fresh envelope, in ms, as the worst of
three runs on loopback. The variants differ only in the constants of `link.go`.

| silence, ms | 250 | 450 | 700 | 1000 | 1700 | 3300 |
| --- | --- | --- | --- | --- | --- | --- |
| leave it to TCP | 6 | 223 | 836 | 528 | 1504 | 3311 |
| `TCP_USER_TIMEOUT` of 2 s | 6 | 224 | 833 | 531 | 630 | 16 |
| `TCP_USER_TIMEOUT` of 1 s | 6 | 213 | 639 | 332 | 28 | 109 |
| 2 s, and give up after 3 checks in back-off | 349 | 152 | 103 | 98 | 87 | 70 |
| 2 s, and give up after 2 checks in back-off | 6 | 53 | 102 | 92 | 86 | 76 |

The plan was a user timeout of 1 to 2 s and nothing more. It bounds the long
partitions, and leaves those of under a second, the likelier ones, at 600 to 800 ms.
A much shorter one is no answer, because it also fires on a peer that is merely slow
to read, which is how the inbox pushes back.

So a link reads `TCP_INFO` every 100 ms while it has data in flight, and gives the
connection up once it keeps finding the kernel in back-off. A slow reader still
acknowledges, so it never looks like that.

Two checks measured better than three. The 349 ms is presumably a first
retransmission that was just lost, so that the link had to wait for its third check.
We kept three all the same: with a round trip of 100 ms, one ordinary retransmission
could span two checks, and each false alarm loses what was in flight. That is
reasoning. It has not been measured on a lossy link.

Dialling has the same trouble, since a lost SYN is repeated only after a second. One
short timeout would shut out distant nodes, so `dial` starts a new attempt every
100 ms and lets the earlier ones run on. That interval is the floor of about 100 ms
in the last two rows.

A link that ends in any of these ways is not reported to the node as disconnected.
Only a close or a refusal from the other kernel says that the process is gone.

## The client's links

The client had the same trouble for longer, because it judged a link by silence alone. At d2247af, 2 of 96 schedules of `make chaos` each lost one live
lease (L2). In 115725648 a node was cut off from its clients five times, for at most 250 ms each, yet an append waited 3.4 s. In 689662987 everything was
cut for 3.3 s, and an append waited 8.8 s, through 1.7 s in which the nodes' logs show nothing wrong.

The two directions of a connection back off separately. If the node's direction wakes first, its events and progress marks arrive, and each one ends the client's
suspicion. Meanwhile the renewals sit in the client's kernel until its next retransmission, 3.2 or 6.4 s after the first loss. The simulator can't show this: when its network heals, both directions flow at once.

One cure would count only answers as signs of life. It wasn't tried, because an answer can also be late behind a replay, and a herd would then reconnect.
So the client asks the kernel, as a node does. If nothing sent in the last 500 ms has been answered and TCP is backing off, it starts a rival link, whatever it is hearing.

Each schedule's cuts were made into a workload of a minute, with 400 leases. The first has eight bursts of those five short cuts. The second,
`workloads/limits/blackouts.json`, has six of the long one. They ran four at a time on virtual machines of 8 cores.

| | short cuts: live leases lost | longest wait | long cuts: live leases lost | longest wait |
| --- | --- | --- | --- | --- |
| silence alone (d2247af) | 5 in 6 runs | 3.35 s | 894 in 12 runs | 6.76 s |
| and `Retransmits > 0` (f71e767) | 0 in 6 runs | 0.82 s | 12 in 12 runs | 6.60 s |
| and `Backoff > 0` with data in flight, instead (d7cce65) | 0 in 6 runs | 1.08 s | 0 in 18 runs | 4.68 s |

The first fix looked complete on the short cuts. On the long ones, a trace showed links that stayed stuck after the node was heard again, while the kernel counted no
retransmissions. `TCP_INFO` had them at a back-off of 4, with data in flight and a timer of 3 s or more. Presumably the node's first packet had cleared the count without moving the timer.

The links between nodes went on reading `Retransmits` until b107420, which gave both one test. They give up within the first second of a silence, and have the user timeout behind that.
A full receiver also raises the back-off, but as a rule with nothing in flight. Over 36 loopback connections to stopped or slow readers, 1 sample in 2,160 looked like resending, and it takes three in a row to end a link.
Only Linux tells of back-off, so elsewhere, or with a `Config.Dial` that doesn't return a TCP connection, the client still goes by silence.
