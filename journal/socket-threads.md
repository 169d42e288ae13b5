# Socket threads around a protocol thread

[Another pacing](pacing-by-need.md) was tried later, and taken out again.

At b18acb5 up to three goroutines each carried a round from the sockets, through the turn, and back. One lock covered all reading and another the turn,
so a node stopped growing at three cores, and a rush of clients stood between a peer's heartbeat and its answer. While rounds were paced, the node's timers ran only with the next round.

Now the protocol thread has the turns and the links that commits and heartbeats wait on, and socket threads have the clients. Their number follows the load, from none to three quarters of the CPUs.

**This bought exact timers, peers that never queue behind clients, and a quarter more capacity for thin clients on 8 CPUs. It costs a tenth more CPU, and missed every aim for CPU, p99 and capacity:** see [the end](#where-that-leaves-us).

## The design, and why

- **Connections belong to sets, and sets to threads.** A set is an epoll list with its own mail and its own lag. Changing the number of threads moves whole sets, and no connection ever changes lists.
- **No socket thread under a light load.** A hop between threads is a wake-up, which costs about 20 µs of CPU on these virtual machines. A lone append would pay for two.
- **A paced thread naps by the clock,** so nobody has to wake it. Its bell costs a system call only while it really waits.
- **One `ppoll` is the timer.** It waits for a thread's sets and its bell, to the nanosecond. Timeouts of epoll and of Go are rounded up to a millisecond. The simulator already honoured the time that `Flush` returns, so the protocol needed no new interface.
- **Requests and answers cross in batches:** one lock for each set and round, and no allocation. An answer that must wait for room in its socket is encoded at once, so that it keeps no larger buffer alive.
- **A turn defers clients' requests after 1 ms.** The limits in bytes alone let a turn take 1,400 appends, or about 7 ms.
- **Lease doubt takes the worst lag of any set.** A set counts as caught up only once its thread has put what it read in the inbox. A test holds a thread in a handler while its sets pass to another, which must not take their empty sockets for proof.

## What each change gave

These are of failover.json's calm load with thin clients, five unpinned nodes and one shared disk, on quiet 32-thread virtual machines. **Each row is one run of 5 s,** so differences of under 5% in CPU, or of a third in the p99, mean nothing. The two tables are from two machines.

| | server cores | p50 / p99, ms | kept |
| --- | --- | --- | --- |
| before | 10.5 | 10.5 / 25 | |
| socket threads, hired by the clock | 13.0 | 6.8 / 24 | |
| and every sleep hidden from Go's scheduler | 12.9 | 6.6 / 24 | the protocol thread's |
| and always six threads | 13.5 | 8.0 / 36 | no |
| and always two | 11.9 | 6.3 / 21 | |
| two, with turns 1 ms apart instead of 0.5 | 11.7 | 6.8 / 22 | |
| two, with turns 0.25 ms apart | 12.4 | 6.4 / 36 | no |
| two, with turns that answer peers and the disk at once | 12.8 | 5.7 / 24 | no |

So each needless thread costs about 0.08 core a node, and answering at once buys 0.6 ms for 7% more CPU. Avoiding both still leaves us above b18acb5.

| | server cores | p50 / p99, ms | packets for each append: data + bare ACKs | kept |
| --- | --- | --- | --- | --- |
| hired by CPU time, with an unpaced link thread from 80% | 13.4 | 7.8 / 25 | 3.75 + 1.46 | |
| and a delivery waits until 3.5 ms after its connection's last write | 13.5 | 8.2 / 29 | 3.66 + 1.45 | no (ca6c5dff) |
| and short time slices from the kernel | 13.7 | 8.0 / 22 | 3.69 + 1.48 | no |
| and clients clear `TCP_QUICKACK` before each read | 13.9 | 7.8 / 25 | 3.69 + 1.29 | no |
| or Reno in place of BBR | 13.7 | 7.1 / 24 | 3.74 + 1.49 | no |
| or rounds 2 ms and turns 1 ms apart, with hidden sleeps | 12.8 | 7.6 / 20 | 3.78 + 1.51 | yes |

Wrong guesses:

- **That busy watchers make most of the packets.** Their deliveries come in bunches already, one for each sync. Most packets go to connections that get a few dozen a second, and no tolerable wait merges those.
- **That bare ACKs are dear.** An eighth fewer saved nothing that we could measure, on either side.
- **That a thread for replication is free.** Unpaced, it woke for every packet, and it was at work in each run of the second table that we profiled. It is now paced, and joins only when the protocol thread is over 92% busy. With pipelining clients it gave 522,000 appends a second against 493,000.
- **That short time slices (`sched_setattr`) would cut the tail.** In three pairs of runs the p99 was 22, 42 and 30 ms with them, and 29, 26 and 40 without. Beside processes that spin it was 23 against 19.
- **That time by the clock measures load.** A starved node seemed to need more threads, which starved it further.

## Light loads and small machines

These ran side by side with b18acb5, on five shared cores.

| | b18acb5 | ordinary sleeps | the protocol thread keeps a processor |
| --- | --- | --- | --- |
| three nodes, 500 appends a second: cores | 0.78 | 0.87 | 0.80 |
| context switches for each append | 41 | 42 | 32 |
| three idle nodes: cores | 0.37 | 0.40 | 0.32 |

Half of the context switches were Go's monitor thread. It sleeps while all processors are idle, and after each wake-up polls every 20 µs for a millisecond. A thread that keeps its processor never starts that. So a node now has two processors more than CPUs.

A lone append had become slower, probably because a finished sync now has to wake another thread, where the turn used to run on the same one. Having the log's goroutine wait on a futex between commits (`storage/standby_linux.go`) wins most of that back.
We had first dropped it, since it saves no CPU. These are medians in ms, of three runs in turn, with one append in flight:

| | b18acb5 | socket threads | and the futex |
| --- | --- | --- | --- |
| logs in memory | 0.39, 0.40, 0.44 | 0.56, 0.56, 0.58 | 0.43, 0.49, 0.57 |
| on a disk | 0.8, 0.8, 0.8 | 0.9, 1.0, 1.1 | |
| on a disk, later | 0.71, 0.85, 0.89 | | 0.78, 0.80, 0.83 |

An append that follows 5 ms of quiet doesn't gain from the futex.

At first, anything on a control link ended the protocol thread's nap, to spare a failover's messages the pace. Once peers sent keepalives, each of those cost a turn, so that is gone.

On one CPU, three nodes took 86,000 appends a second from thin clients at b18acb5, 77,000 with a socket thread, 75,000 with none, and 96,000 with none and the two spare processors. So there is none on one CPU.

Letting the protocol thread keep the clients until it is 70% busy, and for 2 ms at a time, changed the CPU by +1 to -8% in five pairs on shared cores. That isn't worth the peers' longer waits.

## Where that leaves us

This is b18acb5 against 12bcf4a1 and a few later commits, on a third quiet machine, with thin clients. **Each figure is one run of 3 to 8 s.** The new side has every other change of that time too, such as flat appends, keepalives and events' times.

| calm failover.json: server cores, p50 / p99 in ms | b18acb5 | rounds 1 ms apart | 2 ms apart, as now |
| --- | --- | --- | --- |
| five unpinned nodes | 11.6, 11.6 / 351 (the generator lagged) | 12.4, 7.8 / 30 and 12.0, 6.8 / 29 | 11.2, 9.5 / 30 |
| 4 CPUs each | 9.4, 7.9 / 20 | 11.0, 6.6 / **553** | 10.3, 8.9 / 26 |
| 2 CPUs each, at 0.7 of the load | 5.9, 7.5 / 22 | 7.5, 6.5 / 25 | 6.8, 8.1 / 24 |

We didn't keep the logs of the run with 553 ms. No epoch changed in it, which fits a stall of the shared disk, but that is a guess.

| thousands of appends a second, three nodes | b18acb5 | now | aim |
| --- | --- | --- | --- |
| many clients, 8 CPUs each | 318 | 403 | twice |
| the same, 4 CPUs | 353 | 346 | |
| the same, 2 CPUs | 223 | 228, or 218 with two socket threads | |
| pipelining clients | 594 | 568 | three times |
| one hot shard, many clients | 255 | 309 | 2.5 times |
| one hot shard, pipelining | 483 | 411 | 2.5 times |

The last row's loss may be older than socket threads: just before and after them it was 391 and 379, on another machine.

The floor took 4.7 to 5.1 cores at the calm load, so **Tideline is at about 2.3 times the floor, against an aim of 1.4.** The floor's one thread is full at that load on these machines.
Its p99 was 50 ms in one run, it fell seconds behind in another, and a third didn't finish in its time. So we have no ratio of p99s.

Where the 12.0 cores went, for five nodes:

| | cores |
| --- | --- |
| socket threads: sending, in the kernel | 3.5 |
| receiving, epoll and sleeps, in the kernel | 0.8 |
| decoding, encoding and the poller itself, which looks like cache misses on each connection's state | 1.6 |
| protocol thread: applying records, on all three replicas | 0.9 |
| requests | 0.6 |
| the rest of the turn | 1.1 |
| peers' sockets, and sleeps | 1.2 |
| the log | 1.0 |
| Go's scheduler, and others | 0.5 |

The samples miss the other 0.8.

**The tail** is mostly the protocol thread, which is 75% busy. We logged stalls from 6 ms for about 6 s of one calm run. None of the frequent kinds lasted over 15 ms. They were 52 syncs, 19 turns with long timers or flushes,
9 with much replication, and some waits for a CPU or the collector. An append passes through four turns and a sync, and so collects several of them.
A collection's marking takes 18 to 29 ms in every 2 s, and a trace showed no thread parked by it for over 4 ms at a time.

## What to try next

[Prefetching](prefetching.md) and [fork and join](several-loops.md) came of the first three.

1. **Several protocol loops behind the same sockets.** The turn caps all four capacities, and its profile is flat. Sets and mail already keep connections apart from the thread that decides:
   - Split the node into a control plane and groups of shards, first on one thread, with the simulator interleaving them. The control plane publishes the map, the view, the tokens and the doubt as one snapshot.
   - Give each group an inbox, a `sent` list in each set, and replication links of its own. `offerArrivals` sorts requests by shard. Groups share the log's one sync.
   - A session's credit, budgets and progress marks span groups. They are the hard part.
   - Run all groups on one thread until it is full, as the crew does with sets. Each further thread will cost CPU.
2. **Take applying off the followers' turns.** Two thirds of it is theirs, and it is 40% of a full turn.
3. **Spread the sweep over its ten ticks.** All of a node's leases are looked at in one turn, about 3 ms for 12,000 by extrapolation.
4. **Fewer packets.** Sending costs about 10 µs each, and only fewer connections for each client, or holding every delivery, would merge them.
