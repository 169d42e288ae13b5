# Waits are split into stages by stamps on every 64th offset

The bench could say that an append took 11 ms, and whether the generator or the cluster had it, but not where in the cluster. A review found that out with a patch: 8 of the 11 ms were pacing, and the slowest 1% were mostly in the inbox and after the sync.
The patch read clocks in the protocol, had global state, and could not be kept.

## The choices

| question | chosen | the other way |
| --- | --- | --- |
| Which appends | Those whose offset is a multiple of 64. Replicas see that from a run's ends, without looking at a record, and the client from its acknowledgement. | By the payload's last byte, as in the patch. That needs random payloads, so it is no base for operators' histograms, and each replica must touch each record. A flag in the request needs a new field in three messages, and a cluster version. |
| The time of the read, when there is no offset yet | With stamps on, each append carries it through the inbox, and it is stamped if the offset turns out to be sampled. | A sample by producer and sequence for the first stages, and a join with the other. |
| Clocks | The protocol calls a sink with a point and a position, and the server reads the clock. The simulator has no sink, and the traces of seeds 1 to 8 were the same before and after. | `World.Now`, which is another clock in each process. |
| Which replica's path | The one whose sync completed the commit. The writer stamps whether that was its own. | The first follower's, which books a slow sync of the writer as time on a link. |
| The way out | A file for each boot, written every 100 ms, and named by a variable that 0.4.0 ignores. | A call to each node at the end. A killed node would lose all of its stamps. |
| Suspicions and false alarms | From the logs, to the millisecond, so that 0.4.0's nodes give them too. | Stamps in the detector. |
| Which appends a failover held | Those that fell due before the shard's new epoch. | Those before its first acknowledgement, which was built first. At a light load the last shard then seemed done after 236 ms, when no wait was over 71: it had simply had no append. |

The Go client has no stamps of its own: the bench times the call and the answer. So its queue is in one stage with the wait for a socket thread's round.

## The cost

By CPU profile, on five cores that the host shared with other work:

| | share of the nodes' CPU |
| --- | --- |
| Five nodes at a tenth of Harborline, opening a thread's `schedstat` for each reading | 3.3%, of which 2.7% was that |
| The same, with the files kept open | 0.9%, of which 0.6% is the threads' spells, whatever the load |
| `lab/hotpath`'s `stamped`, which has no sockets | 1.1%, or 0.25 µs an append on all three nodes together |

An append costs real nodes about 80 µs at full load, so there it should be under 0.5% (reasoned). `lab/hotpath` has 2,245 to 2,247 bytes an append with stamps and without, and its times, 20 to 28 µs, varied too much to show the cost.

## What else the bench changed for true figures

- **Its own collections** counted as calm. The review saw the one before an event raise the p99 from 28 to 40 ms. Now a worker records each collection 200 ms ahead, and what falls due from 50 ms before it until 50 ms after is left out of the calm waits.
  Leaving out the waits that *overlap* one would drop long waits more often than short ones. Leaving out the two seconds before each event would miss the collections of a run without events.
- **It fell behind at 1.3 times the load while five cores were idle.** Each worker had four processors and used nearly three, so its pacers queued behind its watchers. A busy worker now has up to eight. The review's only trial of eight also changed the nodes' pacing, and more pacers or more workers were worse. This has yet to be measured by itself at full size: compare `--worker-procs 4`.
- **First touches of memory** cost 2.3 s a GiB in the review, and made a machine's first run a third slower. The bench now touches what a large run will use. A guest that gives free pages back after a minute undoes that for the rest of a longer run.
- **`links.packets`** charges each packet 1,000 bytes in the receiver's queue, as the review's router did. A small `--scale` can't stand in for the real one: at 0.05, `scarce.json` leaves each node 2,700 packets a second, and nearly all appends failed.
