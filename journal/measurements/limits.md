# At the limits

What the cluster does in a storm, after churn, overloaded, at 50 nodes and with a long history.
Each figure is from **one run**, of commit f473fcf, on 26 cores of a 32-core VM. A light soak ran on the other six and shared
the disk, and builds and tests came and went on all of them (load averages of 38 to 86 were seen). So waits are on the high side.
No run of the bench broke a promise or lost a live lease.

Some were measured again after [the hot path was rewritten](../rounds.md), once each, at 51517f0. Overloaded on five cores, the nodes took
210,000 appends a second when that was offered and 225,000 to 328,000 when twice that was, and lost no lease or writer. The hot stream had a p99
of 11.7 ms, and a lone append a p50 of 1.7 ms. While a wiped node was
rebuilt at full load (2b05fb1) the append p99 was 36 ms, which still misses 20. Idle cost is in [scaling-out.md](../scaling-out.md), and cold reads in [herd.md](../herd.md).

| goal | found | |
| --- | --- | --- |
| Freezing a writer, or everything, evicts no one | 0 of 60,000 | met |
| An abandoned lease goes within 1 s after its TTL | 144 ms at most | met |
| After churn, a look-up and a new watch cost the same | p50 0.98 → 0.75 ms, 0.92 → 0.71 ms | met |
| After churn, a restart costs the same | one node 0.18 → up to 0.42 s; all five 0.24 → 1.7 s | **missed** |
| Overloaded, it keeps 80% of its peak, its leases and its writers | 88%, and lost none, with five cores for five nodes | met |
| The same with two cores for five nodes | rate and leases kept, but 607 epoch changes | **missed** |
| One stream takes 100,000 appends/s | all acked, p99 13.5 ms | met |
| A lone append waits for no timer | p50 2.1 ms; a bare sync 0.67 ms | probably |
| Idle cost is flat from 5 nodes to 50 | 0.135 → 0.367 cores a node, 49 → 225 MB; [since then](../scaling-out.md) 0.145 → 0.171 cores, 43 → 116 MB | nearly |
| Failover is flat from 5 nodes to 50 | 21–295 ms → 298–497 ms, and since then 205–486 ms, on a full machine | **missed** |
| With 20 GB, a restart serves within 5 s | 0.34 s; all three nodes 2.1 s | met at **13 GB** |
| A cold stream's last 100 events in 20 ms at p99 | 35.6 ms from the disk, 18.7 ms cached | **missed** |
| Append p99 under 20 ms while a wiped node is rebuilt | 977 ms at full load, on a full machine; 33 ms at 0.4 of it | **missed** |

## Storm

`tideline bench workloads/limits/storm.json`: 60,000 leases with a TTL of 10 s on 1,500 machines, and 2,000 more of which some 200 a second are abandoned.

| frozen | live leases lost | longest append wait | shards with a new epoch |
| --- | --- | --- | --- |
| the busiest writer, for 13 s | 0 | 301 ms | 154 |
| all five nodes, for 15 s | 0 | 15.4 s | 0 |

An abandoned lease outlived its TTL by at most 144 ms when calm. Around the faults it was up to 18.3 s, which is the price of evicting no one.

## Churn

`make measure WHAT=churn`: 5 nodes, and 1,000 services of 20 lasting instances. In those same services a million more were registered,
renewed ten times each and deregistered, in 109 s. A restart is SIGKILL, an emptied page cache, and the time until the node is ready.

| | before | after |
| --- | --- | --- |
| look-up, p50 / p99 | 0.98 / 3.6 ms | 0.75 / 3.2 ms |
| new watch until its snapshot, p50 / p99 | 0.92 / 3.9 ms | 0.71 / 3.2 ms |
| restart of one node, three times | 172, 179, 184 ms | 353, 184, 419 ms |
| restart of all five | 236 ms | 1,714 ms |
| memory of all five, after that | 358 MB | 1,253 MB |

The restart is not flat. From the code, and not from a profile: a node replays each shard from its last checkpoint, which is up to 30 s old,
and 30 s of this churn is half a million records. It also loads each shard's table of remembered writes, which the churn has filled.
Both are bounded, so the cost should follow the recent rate and not the total. A restart after a quiet minute would show that, and wasn't timed.

## Overload

```
taskset -c 0-4 tideline dev --nodes 5 &
taskset -c 5-25 tideline bench workloads/limits/overload.json --scale 3 --addr 127.0.0.1:7400
```

| nodes' cores | offered/s | acked/s | leases lost | epoch changes |
| --- | --- | --- | --- | --- |
| 5, at scale 3 | 210,000, then 420,000 | 129,000, then 125,000 | 0 of 45,000 | 0 |
| 2, at scale 1 | 70,000, then 140,000 | 43,000, then 55,000 | 0 of 15,000 | 607 |
| 2, an earlier draft of the file | 100,000, 200,000, 300,000 | 70,000, 72,000, 72,000 | 0 of 15,000 | 259 |
| 2, at scale 1, with `TIDELINE_SUSPICION=2s` | 70,000, then 140,000 | 64,000, then 85,000 | 0 of 15,000 | 0 |

The rates are means of the progress lines. On five cores the best 2 s had 141,000 a second, so three times that was offered and 88% of it kept.
Appends were held back by BUSY and by the clients' pacing, and 1.2 of 9.2 million ran out their 30 s. Renewals went on at their full 15,000 a second.
The margin for writers was thin: nodes were suspected seven times, and no epoch ended.

**"The shard is between epochs"**, unexplained in [renewals-behind-appends.md](../renewals-behind-appends.md), came back in the second row, as
10,369 of 192,000 failures. The shards really were. With 0.4 of a core each, less what other work took, nodes went unheard for over 250 ms:
the logs have 34 suspicions, all false. The starved recoveries were then slow enough for other replicas to join in (one node finished
another's seal 222 times, and lost the race to close 74 times), and each writer that moved later moved home again. A request that waits
500 ms for its shard gets this answer. An append that times out reports the last answer that it got, however long it has since
waited in the client, so the message can outlast its cause.

The last row tests that account: with a longer suspicion, no node was suspected, no epoch ended, and the message was gone. It also ran at a quieter
time, so not all of its higher rate is due to the setting. The default stays, since it is most of a failover's wait. Nodes that get less than a core
each should raise it.

## One hot stream, and one lone append

`tideline bench workloads/limits/hot.json`: 100 machines sent 100,000 single events a second to one stream for 15 s. All 1,501,418 were acked,
and reached its watcher: p50 5.1 ms, p99 13.5 ms, longest 44 ms, on 4.5 server cores. Its ceiling wasn't looked for.

`make measure WHAT=lone`: 300 appends, 13 ms apart, on three nodes that share a disk.

| | p50 | p99 |
| --- | --- | --- |
| a bare write and sync | 0.67 ms | 1.2 ms |
| an append | 2.1 ms | 3.9 ms |

That rules out the node's 10 ms tick. The other 1.5 ms has to cover four hops, the wake-ups of three sleeping processes, and three syncs on one disk.
It wasn't broken down, so only the code says that the shorter pauses (0.5 ms in the poller, 1 ms in storage) apply under load alone.

## Fifty nodes

`make measure WHAT=idle`, and `tideline bench` with `workloads/limits/narrow.json` and `wide.json` (3,000 appends/s).

| | 5 nodes, 256 shards | 50 nodes, 2,048 shards |
| --- | --- | --- |
| from first start to serving | 0.23 s | 3.0 s |
| an idle node | 0.135 cores, 49 MB | 0.367 cores, 225 MB |
| all nodes, under the load | 4.7 cores | 19.5 cores |
| calm append p50 / p99 | 2.0 / 3.6 ms | 7.5 / 60 ms |
| longest wait: silent / leader frozen / SIGKILL / SIGTERM | 253 / 295 / 58 / 21 ms | 394 / 497 / 298 / 457 ms |
| epoch changes when calm | 0 | 34 |

Fifty idle nodes take 18 of the 26 cores, so the right column's waits are partly waits for a core: in the warm-up, with no fault, one took 650 ms.
Failover can't be called flat from this, and it takes separate machines to say how far from flat it is.

In an 8 s profile of one of the fifty, idle, 29% went to receiving from peers, 19% to sending to them, 29% to Go's scheduler, and 19% to the node's own
thread. That fits the heartbeats: each node sent one to every other, 20 times a second, so its cost grew with the cluster.
That has since changed, and [scaling-out.md](../scaling-out.md) has the newer figures.

## A day of history

The history below is under a hundredth of a day at Harborline's load, and hides what grows with the number of log files. An independent review gave a node 50,000 of them, as that load leaves at the default retention, at bbc4ec4. Only [the search](../bugs/searches-of-a-long-history.md) has been mended since.

| | |
| --- | --- |
| an idle node's memory | **1.96 GB,** of which the catalog of the files is 942 MB |
| its restart | **17 s** |
| a conditional append to a new stream, which must search the whole history for the stream's last event | **1.6 to 2.1 s** |
| the same, at 20 a second | **181 of 200 fail,** and a read of three recent events then times out |

## A long history

`make measure WHAT=history GB=13`. Three copies of 20 GB didn't fit on the disk, so each of three nodes held 13.2 GB. Nearly all of it was
events of 4,000 bytes; Harborline's would be ten times as many records. Each of 1,000 cold streams had 100 events, spread evenly through it all,
which is the worst case: no two lie together. The nodes' files were dropped from the page cache before each restart.

| | |
| --- | --- |
| SIGKILL of one node, from its start until it is ready | 339 ms |
| the same for all three | 2.1 s |
| last 100 events, first read: p50 / p99 / longest | 14.4 / 35.6 / 77 ms |
| the same again, now cached | 3.0 / 18.7 / 65 ms |

The first pass warms the indexes as it goes, and the host may cache the VM's disk, so a truly cold read can be slower still.

## A wiped node

`tideline bench workloads/limits/rebuild.json`: Harborline's load, and after 35 s of it the busiest node is killed and returns 2 s later with an empty disk.
So there was about a gigabyte to copy at full scale, and not the long history above.

| append p99 | scale 1 | scale 0.4 |
| --- | --- | --- |
| when calm | 612 ms | 16 ms |
| from the kill until 10 s after the return | 977 ms | 33 ms |
| the 3 s stretches after the one with the kill | 193 to 1,330 ms | 11.5 to 27 ms |
| longest wait | 3.46 s | 228 ms |

Both runs acked every append, and ended with three good copies of every record. At scale 1 the 26 shared cores were too few even before the kill (the generator's
own lag was 99 ms at p99), so that column says little about rebuilding, though its wait of 3.46 s came just after the return and is unexplained.
At 0.4, the 33 ms is mostly the failover, and the copying is hard to tell from the 14 to 22 ms before it.
