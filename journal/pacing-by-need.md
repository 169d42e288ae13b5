# Turns that set the pace made the median quicker and the failover longer, and were taken out

**Taken out.** The code is whole at 9d696cbe. [A later comparison](the-longer-failover.md) gave it a longest wait of 185 ms against 144 with the old pacing, and a calm p99 of 50 against 35. That evidence is weak, but the failover and the tail count for more than the median, and it also took more CPU. It is worth trying again where nodes have cores of their own. The rest of this entry describes it as it was.

**Problem.** At Harborline's load a median append took 12 ms, where the hardware needs about 1. [Nearly all of it](where-the-time-goes.md) was six hand-overs between paced threads. A review's switches took only a fifth off.

**Result.** **The aims were missed.** They were 0.45 of the median and 0.35 of the tail, on 0.8 of the cores. At full load, with the generator on the same machine, one run had 0.7 of the median, the same tail and 1.06 of the cores. At a third of that load on 14 threads, the median is 0.35 to 0.85 of what it was.
What holds it there is [waiting for a CPU](#why-a-thread-waits-beside-idle-cores), on a machine that is four fifths busy.

## How it was measured

"Full" is `silent.json`'s load on a quiet 32-thread virtual machine with a disk, with the generator beside the five nodes. "Small" is 14 threads of a machine whose other threads were busy, with the logs in memory. Runs measured 3 to 9 s.
**Each figure is one run, and on the small machine equal builds differed twofold.** So only large steps mean anything. Waits are p50 / p99 in ms.

## Shorter gaps alone gain nothing

Full load, at 1fb4e8c5, which has the switches. In all but the first row, a turn's answers are written at once, and rounds never stretch.

| | waits | server cores | the protocol thread waits for a CPU | idle cores |
| --- | --- | --- | --- | --- |
| 0.4.0 | 12.5 / 26, 11.7 / 25 | 9.8, 9.9 | | 6.7, 6.7 |
| turns 0.5 ms apart | 13.5 / 37, 12.2 / 37 | 10.1, 10.4 | 34, 31% | 6.9, 6.6 |
| 1 ms apart, and a finished sync ends the gap | 11.0 / 33 | 10.2 | 31% | 6.8 |
| 0.5 ms, and the protocol thread asks for time slices of 0.1 or 0.5 ms | 11.0 / 32, 11.2 / 35 | 10.3, 10.7 | 32, 30% | 6.7, 6.2 |
| 0.5 ms, and all of a node's threads ask for 0.1 ms | 14.8 / 55, 15.1 / 42 | 10.3, 10.5 | 39, 37% | 6.9, 6.5 |
| that, and turns 0.25 ms apart | 13.6 / 43 | 10.6 | 37% | 6.5 |
| that, but a peer's bytes and a sync end a gap of 1 ms | 17.4 / 50 | 10.2 | 38% | 7.0 |
| that, but with 0.5 ms and no collections | 13.6 / 39 | 10.3 | 36% | 6.8 |

**Six or seven cores stay idle whatever the nodes do.** What a shorter gap saves is spent waiting for a CPU.

## Why a thread waits beside idle cores

It is the kernel's placement of wake-ups, and not Go's scheduler. We traced the kernel's switches for half a second on the small machine, under overload:

| a thread was ready after | times | median wait, µs | 90% | 99% | threads waiting so, on average |
| --- | --- | --- | --- | --- | --- |
| a wake-up on an idle CPU | 7,187 | 11 | 97 | 1,686 | 1.2 |
| a wake-up on a busy one, with two or more idle | 1,467 | 105 | 1,820 | 5,114 | 1.6 |
| a wake-up on a busy one, with fewer idle | 3,737 | 60 | 1,878 | 5,056 | 4.2 |
| being preempted | 2,715 | 108 | 2,224 | 5,907 | 3.6 |

Two CPUs were idle on average, and for 1.7 of them some thread was waiting elsewhere. Linux looks at fewer CPUs for an idle one as the machine fills, and a thread that has been queued is seldom fetched.
So each sleep is a draw with a tail of milliseconds, and an append passes a dozen of them. **The way out is fewer sleeps, and not shorter ones.**

## What was built

| change | what it gained by itself |
| --- | --- |
| **A turn's mail begins the socket threads' rounds,** which write, read and write. Only the turns have a pace, and a large crowd's are 0.5 ms apart (`poller/thread.go`, `pace.go`). | Small, five nodes at scale 0.36: 8.6 / 16 became 4.9 / 14, for 9% more CPU. Nothing at full load, as above. |
| **The protocol thread serves clients until its next turn is due,** and naps only after 0.4 ms without work (`help.go`). It does the work of a socket thread that is late, and fewer of those are hired. | See the next table. |
| A small crowd keeps the old gap, and gets no help. | Without this, scale 0.1 took 5.7 cores for 2.9 / 7.7, against 4.1 for 6.1 / 11 before. With it, 4.1 for 4.6 / 7.8. At scale 0.2 it is 5.4 for 4.9 / 14, against 5.3 for 7.0 / 13. |
| The first 0.1 ms of a late waking is no starvation. Gaps stretch from 25% of waiting, up to the same 4 ms. | Not measured by itself. |
| The threads yield to Go by `runtime.goyield`, which wakes no other thread and so seldom moves them. | Not measured by itself. An idle node took 0.156 cores against 0.162. Each move had cost an opening of `schedstat`, 2% of an overloaded node. |
| The link thread joins when the protocol thread is full of the time that it can get. | Not measured. [On small machines](measurements/five-small-machines.md) that thread ran for 68%, waited for 30%, and kept the links. |

Three nodes at scale 0.35 on the small machine, which is near to each node's full load. The switches are at 20b809e4 and e40e5ffc.

| | waits | server cores | socket threads | the protocol thread waits for a CPU |
| --- | --- | --- | --- | --- |
| before | 11.0 / 27 | 4.9 | 1.8 | 18% |
| rounds follow turns | 13.4 / 57 (clients were spaced) | 4.4 | 1.6 | 15% |
| and one pass of help before the nap | 6.8 / 27 | 5.0 | 1.9 | 15% |
| help until 0.03 ms without work | 6.0 / 29 | 4.9 | 1.7 | 14% |
| until 0.1 ms | 4.2 / 17 | 5.0 | 1.3 | 10% |
| never a nap | 3.6 / 17, 4.6 / 17, and 10.3 / 39 | 4.9, 4.9, 5.0 | 1.0 to 1.2 | 9 to 13% |

Staying awake costs no CPU at that load, since the sleeps and wake-ups that it spares cost as much. With five nodes at scale 0.28 it cost up to a fifth more, so help begins only when clients take half of a thread.
Peers still wait for no client: the help ends when a turn is due, takes only sets that are free, and leaves large answers and relayed requests to the socket threads.

## At full load

These are of `silent.json` at e114da9b, which also has that day's other changes, such as recycled log files and the exchange. 0.4.0's nodes ran in turn, under the same clients. Four more runs lost 2 to 4.5 cores to the host, and had medians of 29 to 110 ms, 0.4.0's among them.

| | p50 / p99 / p99.9 | server cores | suspicion to new epoch, ms | longest wait of the failover, ms | cores stolen |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 13.8 / 31 / 45 | 9.6 | 34 | 94 | 0.1 |
| | 12.3 / 27 / 40 | 9.9 | 23 | 102 | 0.2 |
| a nap after 0.1 ms | 10.9 / 48 / 75 | 9.9 | 39 | 137 | 0.0 |
| | 11.0 / 35 / 48 | 10.7 | 15 | 126 | 0.4 |
| **after 0.4 ms, as kept** | 9.2 / 28 / 38 | 10.3 | 14 | 111 | 0.0 |
| after 0.1 ms, with hurried turns | 12.2 / 41 / 55 | 9.6 | 44 | 156 | 0.0 |
| | 10.9 / 32 / 43 | 10.6 | 62 | 127 | 0.3 |
| | 16.1 / 59 / 82 | 9.6 | 36 | 176 | 0.7 |

Hurried turns change nothing when calm, so five runs had the same calm code, and differ by more than the kept row differs from some of them. **Every failover was longer than 0.4.0's, and we did not find which change causes that.**
The protocol thread no longer sleeps, but is preempted instead: it still waits for a quarter of its time. About three socket threads work where the load needs one or two, since each burst hires one. Keeping them fewer is the next thing to try.

With `node_cores: 2` and three nodes, nothing collapsed, and every append was acknowledged. At scales 0.3, 0.42 and 0.55 the waits were 5.1 / 35, 11 / 58 and 69 / 260, against 8.1 / 29, 13 / 71 and 96 / 243 before.

## Tried, and not kept

**Priorities** (4a87c29c). They need a privilege, and only move the wait to the next thread. Small, five nodes at scale 0.36:

| | waits |
| --- | --- |
| none | 4.9 / 14 |
| the protocol thread at nice -20 | 4.9 / 24 |
| and the log's, with the socket threads at -10 | 4.3 / 15 |
| the protocol thread in real time | 4.4 / 39 |
| all three in real time | 3.7 / 22 |

**Hurried turns** (e114da9b). For 15 ms after news of a member's health, turns had no gap and gave clients 0.1 ms each. From suspicion to the new epoch took longer with them, as the table above shows. On the small machine it took 11, 13 and 35 ms, against 12 to 34.

## Not built

- **Acknowledging from the log's goroutine.** The step from a sync to the next turn now takes 0.25 to 0.35 ms, which bounds the gain. Each acknowledgement would be a packet of its own, where it now rides with the follower's own records, and a seal would have to be shared between threads.
- **Reusing followers' buffers and the slabs.** They are half of the garbage, so collections would be half as frequent, and still slow more than a thousandth of the appends. And they are not the tail here. Of one node's rounds of over 3 ms, by their time, 66% were waits for a CPU, 23% work, 7% pauses and 4% during a collection. No collections at all gained nothing at full load.
- **Spreading the sweep.** It is most of the protocol thread's long work: 2 to 3 ms, of which leases are over half. Their three passes share one moment's evidence, which rules 15 and 16 rest on.
- **Cheaper turns.** The profile is flat. Sending is 28% of a node's CPU, turns 24%, sleeping and waking about 15%, and no function of ours over 3%.
