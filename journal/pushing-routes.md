# Who tells clients of a new writer

**Superseded** by [hedging to the successor](hedging-to-the-successor.md).

**The problem.** At full load, a node's *return* made appends wait as long as its death:
200 to 580 ms, some seconds after it was back, and the watchers of hot streams fell seconds behind.

**A wrong guess.** I blamed 1,500 clients dialling the returning node at once, and a limit
on writes that they had kept from its outage. So clients now dial a node as soon as it is
a follower again, and forget that limit (4ea9770). The waits stayed where they were.

**The cause** was in the arithmetic. Every node pushed routes to every client, as often as
every 10 ms, while shards moved home a few at a time. One move was 7,500 messages, on a
machine that was already carrying about 500,000 a second.

**The change** (9ff3ff3). A healthy writer that hands over can tell clients itself, when
they next ask it, so nothing is pushed; the rest learn with their progress marks, spread
over 2 s. After a failure, the node that took over pushes at once and the others 100 ms
later. A returning node also stays a follower for 2.5 s, so that clients have dialled it.

failover.json at scale 1 with only its last two events, three alternating runs each:

| | longest wait as the node returns | delivery p99, kill | delivery p99, SIGTERM | longest wait, kill | longest wait, SIGTERM |
| --- | --- | --- | --- | --- | --- |
| before | 577, 284, 264 ms | 2.2, 2.4, 0.8 s | 3.5, 2.7, 2.0 s | 358, 320, 265 ms | 577, 280, 255 ms |
| after | 152, 214, 197 ms | 193, 251, 194 ms | 121, 109, 172 ms | 272, 294, 268 ms | 260, 237, 325 ms |

The return got better and the watchers much better. The longest wait hardly moved, because
it is now at the failure itself: the same kill costs 54 ms at 3% of the load, and at full load
each of its steps queues for a CPU ([calm-waits.md](measurements/calm-waits.md)).

**Pacing a stop** (5d6f553). A stopping node then handed over a few shards each 100 ms, with no push
until it was done. In three more alternating runs the longest wait for SIGTERM went from 428, 303
and 325 ms to 311, 254 and 273, and the delivery p99 from 515, 240 and 370 ms to 121, 97 and 196. I had
expected about 150 ms. My guess at the rest: a change of epoch is a dozen steps in a row, three or four
of them syncs, and at this load each takes about as long as an append.

**What failed.** I first sent the routes before the answer "not my shard". A client that sees
new routes gives up on its attempts in flight, and so could no longer prove that they were
refused. A story of the simulator ended in a needless "outcome unknown". Routes now follow the answer.
