# Links after a silent partition

An outage lasts until the links are back, and TCP is in no hurry. While packets
vanish it doubles its wait between retransmissions, from 200 ms, so a connection
can sleep through the end of a partition for as long again as the partition lasted.

`go test -v -run SilentPartition ./internal/transport` shows it. A socket filter drops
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
