# Five small machines, with the exchange and the relay

## The question

On one machine the exchange keeps a ration of packets from collapsing the cluster. But that ration is a router's queue, and on [separate machines](separate-machines.md) packets cost the nodes' own CPU, in tunnels. Only those machines can say whether the spacing sees that scarcity in time.

**Do five nodes of 4 cores carry all of `silent.json`'s load, with TLS and tokens, with a p99 of 50 ms and a longest wait of 250 ms when the busiest goes silent?** And is that better with direct clients or with relayed ones? The smallest cluster that answers it has those five, and four machines of 8 cores for the clients. 0.4.0 runs in turn on the same machines.

## The first try, at 573656ec

**No.** That commit had the first exchange and the relay, and none of the work on pacing or packing. The load was `silent.json`'s, with 20 s of warm-up, TLS and tokens. One run was whole and checked: 50 s, with a node cut off for 8 s. It acknowledged all 7.5 million appends, broke no promise and lost no lease, but its calm p99 was 7.2 s and growing. The others were single calm runs, which were not checked. Their figures are the range of one client machine's p99 in each 3 s.

| load | 0.4.0 | direct clients | relayed clients |
| --- | --- | --- | --- |
| 100% | 5.6 to 6.3 s | 1.6 to 5.1 s | Half was acknowledged, after 16 s or more. |
| 70% | 340 to 500 ms | 230 to 370 ms | 8 to 15 s |

These machines were slower than the earlier sets, on which 0.4.0's forerunners had 0.7 to 0.9 s at the full load without TLS.

- **What gave out was the protocol thread, and not packets or bytes.** The spacing was at its limit, and a node moved 26,000 packets a second in and 31,000 out. It sent 75 MB/s, where plain TCP carried 250 between the same machines.
- A node used 1.5 cores, and the tunnel another. The protocol thread ran for 68% of the time. For most of the rest it was ready without a CPU, beside a fifth of the machine idle, or the host had paused it. Rounds took 20 to 100 ms, twelve times a second.
- Of that thread's time, 39% went to peers' messages, mostly applying commits, 18% to the flush, 16% to clients' requests and 16% to the links with their TLS. The exchange's own bookkeeping took 7%.
- Appends waited for seconds while only one node rationed them, for part of the run.

## The second try, at db4f6bf0

**Still no, and no gain over 0.4.0 shows.** That commit also had the new pacing, recycled log files, the bulk budget, an exchange without its map, and relayed clients that stay with a late relay. It ran on another set of machines, and one node's host withheld 13 to 15% of its CPU throughout. These are single calm runs, in this order, and none was checked. The figure is again one client machine's p99 in each 3 s, from 20 s after the start.

| nodes | clients | load | p99 |
| --- | --- | --- | --- |
| new | new | 100% | 6 to 12 s. It was the machines' first run, so all memory was fresh. |
| new | new, relayed | 100% | 14 to 24 s, with three quarters acknowledged |
| 0.4.0 | 0.4.0 | 100% | 0.6 to 1.6 s |
| new | new | 70% | 260 to 470 ms |
| new | new, relayed | 70% | 8 to 9 s |
| new | new | 100% | 0.4 to 1.7 s. From here on, memory was touched before each run. |
| 0.4.0 | 0.4.0 | 100% | 1.6 to 2.5 s |
| new | new | 100% | 5.2 to 7.8 s |
| 0.4.0 | new | 100% | 16 to 19 s |
| new | 0.4.0 | 100% | 5.5 to 11 s |
| new | new | 50% | 130 to 420 ms |
| 0.4.0 | 0.4.0 | 50% | 130 to 510 ms |

At the full load the slowest node rations for the whole run, while every machine is 17 to 37% idle. Its capacity is about its load, so whatever backlog the start leaves stays, and equal builds differ fivefold. The other nodes called it short of CPU, and had no room to relieve it. Two of the three runs of the new build were worse than both of 0.4.0's, so a loss can't be ruled out.

**What follows.**

- Fewer packets were not enough. The protocol thread must do less or be divided, and load must leave a slow machine even when the others are busy.
- Relayed clients collapse at a load that direct ones carry. The cause was [found and mended later](../relay.md#what-went-wrong): the relay's links had a single client's share of the socket threads.
- The run of five minutes with a silent node was not made, since the calm load already fails.

## The third try, at 7df83bad

That commit has [a cheaper protocol thread](../dividing-the-turn.md), shared links for the relay, and a gentler spacing for a short CPU. It ran on a third set of machines, as single calm runs of 40 s, which were not checked. One host withheld 0.7 of a node's 4 cores in the first run, and 1.6 to 1.7 in the others, **so the rows are not a fair comparison.**

| nodes and clients | one client machine's p99 in each 2 s, after the first 10 |
| --- | --- |
| new, direct | 0.5 to 1.5 s, with all of the load acknowledged |
| 0.4.0 | 6 to 13 s, and growing |
| new, relayed | 9 to 23 s, and growing |

The protocol thread was no longer full: it had 29% of a node's 1.7 cores. **The whole machine was the limit,** at 80% busy, with 1.2 cores for the tunnel. Socket threads took 47% of the node, which sent 100,000 to 140,000 segments a second. Some nodes rationed appends, while the spacing that they logged was only 10 to 14 ms.

That figure of the spacing was only its first crossing of 10 ms, since nothing later was logged.

## The fourth try, at 5d2fd980

The gentler spacing was [taken out again](../exchanges.md), and writers now leave a strained node. These ran in turn on a fourth set of machines, as calm runs of 40 s that were not checked. Every run built a backlog of seconds at its start. The figures are one client machine's p99 in each 2 s.

| nodes and clients | at its worst | in the last 10 s |
| --- | --- | --- |
| new | 5.1 s | 0.3 to 1.2 s |
| 0.4.0 | still growing | 9.4 to 10.4 s |
| new | 3.9 s | 240 to 400 ms |
| 0.4.0, with 1.5 cores of one node withheld | still growing | 11.5 to 15 s |

**So the new nodes work off a backlog where 0.4.0 collapses, and the aim of 50 ms is still far off.** The machines were three quarters busy. The run of five minutes with a silent node was not made.

## The last try

**Does the last commit carry the load for five minutes, through a silent node, by a check of the whole record?** That run has never been made. 0.4.0 runs in turn on the same machines.

**It carries the load, safely, with over ten times the waits that were the aim.** These ran in this order, at 3a736601, on a fifth set of machines, with TLS and tokens. One node was slow, and ended up with a quarter of the others' writes. The hosts withheld about 5 of the clients' 32 cores.

| nodes and clients | run | acknowledged | calm p50, p99 | the busiest node silent for 9 s | the check |
| --- | --- | --- | --- | --- | --- |
| new | 300 s | all 45 million | 157 ms, 8.6 s | The cut came late, and lasted about a second. | no broken promise or lost lease |
| 0.4.0 | 40 s, calm | about 138,000 a second | one client machine's p99 was 19 s, and growing | | none |
| new | 300 s | all 45 million | 146 ms, 640 ms | 2.4 s | no broken promise or lost lease |

The first run built a backlog of up to 17 s within its first minute, with no fault, and took 100 s to work it off. That was not traced. After it, one client machine's p99 was 330 to 700 ms in all but one of twelve spells of 15 s.
