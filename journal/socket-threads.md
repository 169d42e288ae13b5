# Socket threads around a protocol thread

At b18acb5 up to three goroutines each carried a round from the sockets, through the turn, and back. One lock covered all reading and another the turn,
so a node stopped growing at three cores, and a rush of clients stood between a peer's heartbeat and its answer. While rounds were paced, the node's timers ran only with the next round.

Now the protocol thread has the turns and the links that commits and heartbeats wait on, and socket threads have the clients. Their number follows the load, from none to three quarters of the CPUs.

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

So each needless thread costs about 0.08 core a node, and answering at once buys 0.6 ms for 7% more CPU. Those two were the rough patch's extra fifth.

| | server cores | p50 / p99, ms | packets for each append: data + bare ACKs | kept |
| --- | --- | --- | --- | --- |
| hired by CPU time, with an unpaced link thread from 80% | 13.4 | 7.8 / 25 | 3.75 + 1.46 | |
| and a delivery waits until 3.5 ms after its connection's last write | 13.5 | 8.2 / 29 | 3.66 + 1.45 | no (ca6c5dff) |
| and short time slices from the kernel | 13.7 | 8.0 / 22 | 3.69 + 1.48 | |
| and clients clear `TCP_QUICKACK` before each read | 13.9 | 7.8 / 25 | 3.69 + 1.29 | no |
| or Reno in place of BBR | 13.7 | 7.1 / 24 | 3.74 + 1.49 | no |
| or rounds 2 ms and turns 1 ms apart, with hidden sleeps | 12.8 | 7.6 / 20 | 3.78 + 1.51 | |

Wrong guesses:

- **That busy watchers make most of the packets.** Their deliveries come in bunches already, one for each sync. Most packets go to connections that get a few dozen a second, and no tolerable wait merges those.
- **That bare ACKs are dear.** An eighth fewer saved nothing that we could measure, on either side.
- **That a thread for replication is free.** Unpaced, it woke for every packet, and it was at work in each run of the second table that we profiled. It is now paced, and joins only when the protocol thread is over 92% busy. With pipelining clients it gave 522,000 appends a second against 493,000.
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
