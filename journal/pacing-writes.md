# Pacing writes in the client

**Superseded** by [flow control](flow-control.md).

A client's renewals and appends share one connection to each node. A lease must not
be lost because its holder also appends, so a renewal must never wait long behind
them. It turned out that there are two queues where it can. This is the client's side,
measured over gRPC; `renewals-behind-appends.md` has the node's.

## In the client

One client pipelined 1 MiB events over a link throttled to 100 Mbit/s, and renewed a
lease on the same node for 8 s.

| the link sends | renewals done | median wait | longest |
| --- | --- | --- | --- |
| in order | 3 | 3,288 ms | 3,293 ms |
| everything else before writes | 37 | 181 ms | 194 ms |

The 181 ms is about two events, which gRPC had already taken. A stream of its own for
renewals would presumably avoid even that. It wasn't tried: it would be a second
session at each node, and staleness bounds rely on a link's answers being in one order.

## In the socket

We took that for the end of it, since the node too serves renewals first. But it can
only do so once it has read them, and an overloaded node reads slowly. A short append
is taken by the kernel at once, so the client's queue stays empty and the backlog sits
in the socket, where nothing can overtake.

To see it: three nodes on one core each, 200 clients that offer 100,000 appends/s in
all for 12 s, each renewing twice a second. The machine was busy with other work, so
the pair was run twice, in both orders.

| | acknowledged/s | renewal median | p99 | longest | connections made |
| --- | --- | --- | --- | --- | --- |
| before | 64,499 | 656 ms | 6.8 s | 10.2 s | 600 |
| before | 63,951 | 1,096 ms | 8.6 s | 10.8 s | 939 |
| after | 81,175 | 174 ms | 1.5 s | 2.5 s | 624 |
| after | 73,782 | 135 ms | 1.5 s | 2.9 s | 622 |

With a 10 s TTL, the first two would have lost leases. A fixed limit on writes in
flight was rejected without being measured: one that suits 1,500 small clients starves
one client that pipelines, and a shard between epochs could fill it for all the others.

What was built is in `internal/session/pacing.go`. A ping overtakes everything except
the socket, so its round trip measures just that queue. While a ping is held up the
limit on writes in flight halves, and prompt answers raise it again.

The "after" rows include a second change, and the two were not measured apart. A link
used to be dropped after 2.5 s of silence, with the renewals queued on it, and its
writes were then sent again to a node that was only slow. Now it is kept, while work
waits on it, until another connection to that node has been answered.

The longest wait is still over 2 s, probably because it takes about a second to notice,
and what was sent in that time has to drain.

## When the node says BUSY instead

A node that keeps reading and answers BUSY has no queue in the socket, but each shard
of each client would then retry on its own: up to 16 writes every 125 to 250 ms. So
BUSY halves the same limit, and pauses all writes to that node for a time that grows
until at least half of what is sent is taken. Only a scripted story checks this
(`TestABusyNodeIsSparedForAllItsShards`). It has not been measured on real nodes.

## The order of the line

Shards once took turns at a paced link, so the busiest bore the whole backlog. Sending the oldest write first cured that, but an independent review found two costs.
A gateway's callers share one session, so a write to a quiet shard waited for all of another caller's flood. Now one write in eight is from a shard drawn at random.
And each write searched the whole line: with 64, 1,024 and 8,192 shards waiting, it took 1.4, 7.8 and 114 µs. The line is now a heap (`internal/session/line.go`), and a write takes about 2 µs with any of them.
The draw has not been measured on a saturated cluster.

## Which write goes next

At first the shards took turns at a paced link. That looked fair, and no test minded. Then five saturated machines [lost a node](reacting.md#five-busy-machines), and the longest wait grew by almost a second each second, to 20 s, while about 98% of the load was being served.
The busiest shard got no more room than any other, so it bore the whole backlog. We had taken that growth for a collapse of the servers.

| order | longest wait in each run |
| --- | --- |
| the shards take turns | 2.7, 20.4, 16.9 s |
| the oldest write first | 4.4, 5.2, 3.5, 2.2 s (4.2 with appends sent during the warm-up) |

An independent review then showed that with the oldest first, one caller who floods a shard through a gateway holds up every other caller's writes. So one write in eight is now from a shard drawn at random.
It also replaced a search of the whole line, which took 114 µs a write with 8,192 shards, by a heap.

## Clients that stayed at the floor

`limits/overload.json`, with five nodes on two cores, looked like a regression. Run in turn on a quiet machine, its longest wait was 3.95, 6.69 and 4.48 s, against 23.9 s (a collapse, with 766 epoch changes), 1.71 and 1.13 s at bbc4ec4.
On a loaded machine one run gave 18.9 s. We suspected the line, the window after BUSY, the node's inbox, and a change in how shards are spread.

A temporary trace printed each link's limit, round trip and oldest write about once a second. It showed none of those: the backlog built up with no BUSY at all, the oldest write was in flight, and every node wrote 51 or 52 shards, at bbc4ec4 too.
The clients of one node were treated unequally. In one run, late in the burst, half of them had a limit above 300 and a backlog younger than 0.6 s, while the worst had a limit of 4 and a backlog of 16.5 s.

Only an answer within 250 ms raised the limit, and only a held-up ping lowered it. A ping is sent once the link lags by 500 ms. The clients that had not been caught kept the round trip between the two, so nobody's limit moved, and those that had been caught stayed near the floor.
bbc4ec4 has the same rule, and its trace has the same spread. Why it did better in two of the quiet runs is **not explained**.

Now a slow answer raises the limit too, by about 4 in a round trip, unless a ping is held up. That is TCP's additive increase, which with halving draws the clients' shares together.

The runs are in the order made. All were on a shared machine, with load averages of up to 60, and the bench's generator lagged by up to 7.6 s. Every append was acknowledged, and no lease was lost.
"Oldest" is the greatest age of a client's backlog for the worst node, for the median client and the worst. It comes from the trace.

| rule | longest wait | oldest, median and worst | acked/s in the large burst | renewal p99 in it |
| --- | --- | --- | --- | --- |
| before | 29.3 s | 16.3, 29.1 s | 81,000 | 1.2 s |
| before | 22.8 s | 3.5, 22.7 s | 104,000 | 0.9 s |
| 4 more in a round trip, even while a ping is held up | 22.7 s | 11.6, 15.5 s | 67,000 | 1.6 s |
| bbc4ec4 | 21.2 s | 8.7, 18.4 s | 88,000 | 1.4 s |
| 1 more for each slow answer | 16.4 s | 6.8, 15.6 s | 100,000 | 1.3 s |
| half scale on one core: before | 14.1 s | 5.2, 12.7 s | 52,000 | 1.9 s |
| the same: 4 more, even while a ping is held up | 23.1 s | 13.6, 23.1 s | 39,000 | 2.5 s |
| the same: 1 more for each slow answer | 17.3 s | 9.5, 16.8 s | 53,000 | 2.8 s |

One more for each answer was rejected because it flooded the nodes: 343,000 BUSY answers at full scale, against about 5,000.
With 4 more, the worst client was 1.3 and 1.7 times as far behind as the median one, where it had been 1.8 to 6.6 times. But **these runs don't show a shorter wait**. They also carried less, and we can't tell the rule's part in that from the machine's.

Three more runs followed, without the trace. The machine grew quieter for the last, which is the only run of the rule as it was kept.

| rule | load average | longest wait | acked/s in the large burst | renewal p99 in it |
| --- | --- | --- | --- | --- |
| 4 more, even while a ping is held up | 24 | 8.0 s | 126,000 | 1.4 s |
| before | 24 | 19.1 s | 91,000 | 1.1 s |
| as kept | 17 | 4.5 s | 138,000 | 0.8 s |

The last made 7 epoch changes in the small burst and none in the large one. Its 4.5 s is within what the old rule gave on a quiet machine, so a comparison there is still owed.
`TestAPacedClientRegainsItsShareOfANodeThatStaysSlow` checks the rule. A model of 40 clients at one node was also tried, but it never finished, and was dropped.
