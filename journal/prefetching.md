# A turn asks for its memory first

## The problem

At failover.json's calm load the protocol thread was 75% busy. So every burst queued, and a node that took over a quarter more work was full. Its profile was flat: no function had over 7% of a turn.

It was flat because each function waited once for memory. A turn took 16 µs for each append, over three nodes, where the same code takes under 3 µs on one hot shard. A turn of a millisecond has about one record for each shard that it visits,
and the kernel's work on sockets empties the cache between turns. So an append meets about fifty cold lines, each found through the one before: shard, window, record, producer, hub, index, audience, subscription, session, connection.

## The roofline

Nanoseconds for each random read of 64 MB in huge pages, in a small C program on our virtual machines:

| independent reads at a time | 1 | 4 | 16 | 64 |
| --- | --- | --- | --- | --- |
| plain loads | 162 | 53 | 17 | 11 |
| prefetched first | 149 | 52 | 18 | 7 |

So fifty misses cost 8 µs one after another, and under 1 µs if a batch takes them together.

## The design

Before an envelope, a finished sync or 32 appends, a queue follows the pointers of the whole batch breadth first. Each step reads only what the level before it has asked for. Socket threads do the same for 16 connections at a time.
The steps change nothing and lie in files of their own, so the protocol's code and order are as they were. The simulator runs them too, since a step could still follow a bad pointer.

Go's map hides its addresses. So the producers, the writer's active producers and a hub's audiences now share one open-addressed table, package `hashtable`.

[An earlier trial](appends-without-allocations.md#what-failed-and-wrong-guesses) of prefetching gave nothing. It covered two of the fifty lines. We guess that its own passes missed on the way to those.

## What each change gave

These are samples of `perf` at 2,000 a second over 4 s, in three nodes together. The load is failover.json's calm traffic at scale 0.3 from thin clients, with logs in memory. All of it shared five cores of a busy machine.
Each figure is one run. The same binary varied by a tenth, so only the parts that a change touches are listed.

| change | part | before | after |
| --- | --- | --- | --- |
| A lease keeps copies of its registration's flags, and the census looks into no map for it | the lease sweep | 253 | 58 |
| Prefetching in the turn, with the row above | all turns | 5,356 | 4,195 |
| | applying on followers, without the prefetching | 774 | 266 |
| | applying on the writer, likewise | 1,354 | 435 |
| | taking appends, likewise | 1,142 | 549 |
| | the prefetching itself | | 953 |
| Prefetching in the socket threads | their user time | 2,258 and 2,330 | 1,738 and 1,715 |
| The record is made in the request's bytes | all turns | 4,122 and 4,102 | 4,677 and 4,383 |

The last row is no gain. Those two runs were on a slower machine by 7%, to judge by the kernel's sending, and other changes of that hour lie between them. It also allocated once for each append, by a slip that was mended later.
We kept it because it removes the pool, and the event's copy and allocation from the turn, which matters where the turn is the cap.

| change, with one hot shard from pipelining clients | the writer's turns for each append |
| --- | --- |
| all of the above | 1.41 µs |
| and a decoder by hand for the plainest append, a write that is passed by pointer, one look for any full disk, no second prefetch of the same thing, and that allocation gone | 0.86 µs |

Those five were not measured apart. Nor was a renewal that finds its lease by its incarnation, where the search by name had been a twentieth of a turn. Nor was a checkpoint that copies the producers in the turn and sorts them outside it.

With 12,000 leases on each node, of which some are abandoned, the sweep took 333 samples. One pass fewer and prefetching made that 256, and then 217. That is 0.9 ms for each sweep.

## What failed, and wrong guesses

- **`lab/hotpath` doesn't show the gain.** Its calm turns were 6.3, 10.7 and 6.4 µs before, and 6.5, 5.9 and 6.7 after. Without sockets, its memory stays in the cache unless a neighbour is busy. Pipelined turns fell from 4.1 to 4.7 µs to 3.0 to 3.2. Profile real nodes.
- **Prefetching a field reads its struct.** `&lease.silence` makes Go check the pointer with a load, which is the very miss that was to be avoided.
- **Prefetching what is warm costs a fifth** on one hot shard. Runs of the same producer, stream or session now ask once.
- **Clearing `TCP_QUICKACK` before the server's reads** saved none of the acknowledgements that reads send (201 and 320 samples, against 208 and 282), and the call cost 250 to 300.
- **Running the node's sweep a tick after the log's** would shorten that turn by about a quarter. Two stories failed with it, one on the bound of a hold through handovers and one on a lossy node. We dropped it without finding out why.

[Several loops](several-loops.md) has the figures for the whole.
