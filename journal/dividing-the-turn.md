# The protocol thread does a quarter less, and shares more of the rest

## The problem

One thread takes all of a node's turns. It was what gave out [on five small machines](measurements/five-small-machines.md), and on larger ones at about twice Harborline's load, with half of each machine idle. The aims were half of its time for each append, and 0.8 of the nodes' CPU.

**Both aims are missed.** The thread's time fell to about 0.72 where it is full, of which half is work that moved to other threads. Where nothing moves, its turns take 0.8 to 0.95. Total CPU is as it was. At full load on one machine, where the thread is not full, no gain shows in any wait.

## The roofline

On our busy virtual machine, one read that misses the cache took 265 to 435 ns. In a prefetched batch of 64 it took 16 ns, and each further line of the same object 8. So one miss that nothing has asked for costs as much as twenty that are asked for, and the work was to find those by source line.
The turns cost 25 µs for each append over three nodes, and about 6 with everything in the cache.

## How it was measured

Samples of `perf` at 2,000 a second for 4 s, in all nodes together. The load is `silent.json`'s without its fault, with TLS and Go clients, and logs in memory. Everything shared 14 threads of a busy machine, so the nodes were short of CPU and their clients were spaced.
**Each column is one run.** Parts that nothing had changed differed by a tenth between runs.

| three nodes, at scale 0.45 | 081193fc | first step | and the second |
| --- | --- | --- | --- |
| the protocol thread | 17,293 | 13,617 | 12,255 |
| its links | 3,612 | 1,385 | 1,317 |
| its turns | 13,457 | 11,934 | 10,662 |
| applying, with its prefetching | about 6,000 | 4,122 | 3,343 |
| renewing a lease | 410 | 177 | 162 |
| releasing spaced answers | 470 | 347 | 334 |
| the link thread | 0 | not noted | 3,316 |
| helpers that apply | not noted | not noted | 1,050 |
| all threads | 46,404 | 47,016 | 44,418 |

With five nodes at scale 0.3, the thread took 21,720 before and 15,890 after, its turns 15,148 and 12,741, and all threads 55,282 and 56,588. The p99 was 134 ms before and 234 after. It was also higher in the table's last column, at 216 against 147. [More threads were part of the cause](#more-threads-hurt-on-a-full-machine).

## What changed

| step | change | by itself |
| --- | --- | --- |
| first | **All applying waits for the flush,** in groups of 64 records. Each sync and acknowledgement had asked for the memory of records that it then didn't commit. **A follower that nobody reads from applies every 10 ms.** That is less than any suspicion takes, so a takeover finds nothing left. | `lab/hotpath`'s calm turns went from 27.3 to 22.8 µs, while its other stages fell by 7% too. |
| first | **The link thread joins by the time that the protocol thread can get** (then at 85% of it), and not at 92% of the clock, which a thread that waits for a CPU never reaches. | About 2,200 samples moved. |
| first | Renewals and probes ask for their memory, and leases are found through a table that can be prefetched. | The table's row, less about 100 for the prefetching. |
| first | Socket threads keep the answers that are held for an exchange, and the heap of due links has copies of their times. | The table's row, and 60 in sending. |
| first | A TLS write of several records is one system call. The threads yield by `runtime.goyield`. | Not measured. |
| second | **Watched shards are folded on the helpers too.** A hub matches records to audiences there, and only offering and answering are left to the protocol thread. Keyed events and followers' registry changes are shared as well. A helper starts for 128 records, and there are up to three. | About 800, on a machine with few CPUs to spare. The protocol thread still did 1,900 of the 2,900. |
| second | **Probes ride with records** while a follower has acknowledged some in the last tick, and has under 25 ms of them in flight. | In a story, no probe has a packet of its own. On real nodes it was not seen: under spacing, more than that was probably in flight. |
| later | Sweeps ask for 32 shards at a time, and for a shard's first leases. The search for refills rests for a sweep. | The lease sweep fell by a tenth at most. |

## More threads hurt on a full machine

Three nodes at scale 0.42 on the 14 threads, with switches. These are single runs, the only three of eight from which the host withheld nothing:

| | p50 / p99, ms | server cores |
| --- | --- | --- |
| the link thread from 85%, and helpers | 43 / 105 | 5.1 |
| no link thread | 26 / 64 | 4.8 |
| and no helpers | 18 / 64 | 4.6 |

The protocol thread was not full there. It waited for a CPU, and so did each thread that it handed work to. So now:

- The link thread joins at 92% of the time that the protocol thread can get, which counts as 70% at least.
- While that thread waits for a CPU for a fifth of its time, helpers start only if the link thread is at work.

**That is not shown to be enough.** With the first limit but not its floor, and 1.3 to 2.5 cores withheld, the p99 was 0.9 to 1.2 s in three runs, against 0.23 to 0.56 s for 081193fc. With the floor it was 222 ms in a quiet run, against 168 and 127, and 608 ms in one that lost 0.7 cores. A quiet run without the floor had 360 ms, though its link thread seldom joined.
Those builds also [space clients less for want of CPU](exchanges.md), and sent half as many segments again. The two changes were not told apart.

## At full load

`silent.json` with TLS and a shorter run, on a machine of 32 threads that the generator shared. The versions ran in turn. The host withheld 0.65 to 1.8 cores from every run, so all of them are weak evidence.

| | 081193fc | after the second step |
| --- | --- | --- |
| the protocol thread's time in turns | 41 to 50% | 40 to 47% |
| server cores | 10.4, 10.5, 10.5 | 10.5, 10.6, 10.7 |
| calm p50, ms | 30, 30, 24 | 22, 35, 29 |
| calm p99, ms | 92, 75, 113 | 73, 138, 84 |
| the failover's longest wait, ms | 208, 378, 239 | 444, 337, 203 |
| segments for each append | 3.4 to 3.5 | 3.6 to 3.8 |

The link thread did not join there. We think that the pace takes up much of what is saved: cheaper turns come more often, and fewer clients are spaced.

## Where a failover's messages wait

We logged each seal, tail, close and Raft message as it was sent, written, read and handled, in one failover of five nodes on the 14 threads. A hop took 2 to 7 ms.

| the message waits for | ms |
| --- | --- |
| the receiver's present turn to end, or its nap | 0.2 to 5 |
| its place in the next turn | 0.1 to 0.3 |
| that turn's clients | 0.2 to 0.9 |
| that turn's flush, with applying and timers | 0.4 to 8 |
| being written | 0.1 to 1 |

**So they seldom wait for clients' work or a nap, which is why [hurried turns](pacing-by-need.md#tried-and-not-kept) gained nothing.** They wait for turns that are long by the clock, in a thread that was ready without a CPU for over a third of its time. Fewer hops are the way out, and nothing was built here.

## Tried, and not kept

**The protocol thread at nice -10** (16759999), where the process may ask for that. Two runs each, in turn, of five nodes at scale 0.33:

| | the protocol thread waits for a CPU | socket threads do | suspicion to new epoch, ms | calm p99, ms | longest wait, ms |
| --- | --- | --- | --- | --- | --- |
| as it is | 26 to 32% | 12 to 16% | 51, 81 | 68, 71 | 336, 237 |
| favoured | 16 to 18% | 31 to 40% | 32, 32 | 125, 248 | 336, 633 |

It shortens the hops, and the clients pay for it. It was not tried on a machine that has only one node.

## What is left

In the last column, of 12,255: taking appends 1,900, folding 1,900, the control links 1,300, timers 1,200, publishing and answering 1,000, other requests and their confirmations 1,200, and flushing watches and exchanges 700.

- Taking appends is the largest part that no helper can share. Only [several loops](several-loops.md) would divide it.
- A heartbeat costs about 25 µs to encode and as much to decode, by reflection. With the system calls, that is most of the control links' cost, and of an idle node's.
- The lease sweep is still one turn, and an idle node costs what it did.
