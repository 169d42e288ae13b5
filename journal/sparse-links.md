# A link with few requests has a short spacing

## The problem

[The spacing](exchanges.md) was made for five nodes, where a client sends each about 20 requests a second. At ten times Harborline a client has 25 links, with about four a second on each. On [separate machines](measurements/three-times-harborline.md) the spacing went to its 100 ms at once, and nodes sent twice the segments that they received.

## What a spacing does to such links

Eight nodes on one machine had 1,440 Go clients, TLS, and `tenfold.json`'s load at 45,000 appends a second. So each link had four a second. The spacing was forced by a patch. Segments are those of the clients' connections, counted by `ss` for 3 s, in thousands a second. Each figure is one run, and from some the host withheld up to two cores, which changes waits more than counts.

| spacing | data in | bare acknowledgements in | data out | bare ones out | all | appends' p50 / p99, ms | deliveries' p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none | 50 | 59 | 66 | 2 | 176 | 6 / 14 | 16 |
| 30 ms | 50 | 49 | 56 | 1 | 156 | 5 / 33 | 61 |
| 100 ms | 47, 46 | 38, 37 | 49, 49 | 47, 46 | 181, 178 | 75 / 170, twice | 218, 215 |
| 100 ms, and no answer held for a packet that is unlikely to follow | 47 | 47 | 51 | 14 | 159 | 19 / 165 | 203 |
| **100 ms, and 25 on a sparse link** | 51, 49 | 49, 47 | 56, 54 | 3, 2 | 159, 152 | 11 / 121 and 13 / 76 | 118, 117 |

**So the longest spacing cost more packets than none.** Few requests met in one exchange. The node held each answer for 65 ms so that the client's next packet would acknowledge it, but that packet seldom came. Linux sent the node's own acknowledgement after 40 ms, alone. All that a spacing saves here is deliveries that gather, and 30 ms gets most of that.

## What was built

A link with under 7 requests a second, over 2 s, has a spacing of at most 25 ms, until it has over 10 (`exchange/density.go`). A new link counts as dense, and a burst makes one dense at once. The node's turns are as far apart as before.

A relayed client's link is never sparse. The node's turns see only its few requests for that node, so the relay tells them.

## What is not known

- The p99 that is left is mostly that of links which passed for dense by chance, as about one in a hundred does.
- **No gain is shown where CPU is short and packets are not.** `scale/slice.json` has two requests a second on a link. On a nearly full machine of 32 threads, one undisturbed run of each build had a calm p99 of 142 ms with this and 54 ms without. Both had spacings of up to 64 ms or more at times. Four more runs were spoiled by the host. Those builds differed in more than this. At half of that load on 14 threads, with only this switched, no spacing reached 10 ms, so the runs said nothing.
- A direct client of a large cluster still costs three packets for each request. Only [a relay](relay.md) gives it fewer.
