# Watches stand by at the successor, and nodes sound an alarm

**Problem.** After a silent node's shards had new epochs, appends to shards that never moved waited 77 to 108 ms, and deliveries 50 to 90 ms longer than appends. [Earlier work](the-clients-rush.md) had only put the watches behind the appends.

## Where the CPU went

These are from `perf record` on all processes of `silent.json` at scale 0.35: 525 clients on 14 busy threads. Each figure is the ms of CPU from 20 to 240 ms after the fault, less that of as long a calm time. Rows overlap a little. We counted no packets or allocations.

| where | what | ms | now |
| --- | --- | --- | --- |
| clients | timers: moving watches, inquiries and hedges, and their system calls | 68 | Watches send nothing, and most hedges need no inquiry. |
| clients | decoding routes | 30 | A loop by hand fills memory that is used again: its 20 ms fell to 3 at scale 0.25. |
| clients | merging routes | 25 | **Unchanged.** Prefetching the shards gained nothing that we could see. |
| nodes | encoding the same routes for each client | 22 | Once for all. |
| nodes | reads for watches that had missed one event, or none | 19 | Tags, below. |
| nodes | ticks, of which reviews are half | 15 | Unchanged. |
| nodes | starting subscriptions | 10 | Standbys begin, without a read index. |
| nodes | entering epochs | 8 | Unchanged. |

Nearly all of it is per client, and is cache misses: a client's memory is cold each time that it wakes. Parking hedges did not show, so they got no flat frame. Leases did not show either.

**A second rush** came 650 ms after the fault, when the dead node lost its places as a follower. It took 400 ms of the nodes' CPU in 300 ms, and once made appends wait 253 ms. A stand-in had seen no record of its shards, so it took records for empty, and replayed up to 2,048 in each where a checkpoint was cheaper. With a guess of 256 bytes, that time's longest wait was 44 to 87 ms in seven noisy runs, against 65 and 253 before. Shards with longer histories were never affected.

## Standbys

A watch at a writer leaves a subscription at the successor, which answers nothing until it takes over.

| choice | rejected | why |
| --- | --- | --- |
| The successor sends its last four ticks' records again, and says for which cursors that is enough. The client checks, and drops what it has had. | Telling the successor each cursor; the old writer passing its watches on. | Either costs messages all the time. This way a wrong guess costs a new subscription, and never a record. |
| A quiet standby goes live in silence. Its word comes before its first delivery, or with a mark some 60 ms later. | Answering each at once. | That is a packet for each client and node, in the busiest moment. |
| Only on links that are up, and from the first sweep on. | Dialling the successor. | It could double a small client's connections. Such a client's watches move as before. |
| An account of their own. | The token's budget of watches. | That would halve what a token may watch. |
| The parts of a watch by prefix move at the alarm, as hedges. | Standbys for parts. | A part would need two bundles at once. |

In a run with 300 clients, 741 watches went on by their standbys, and none had to subscribe again.

**Tags.** A replica keeps two bytes for each record of the last three to six seconds: 15 bits of its name's hash, and whether it changes the registry. They tell a standby since when it has missed nothing, and any other watch where its first missed record is. The table of 256 buckets stays, since it answers for cursors of any age.

**A wrong guess.** We expected standbys alone to bring deliveries level with appends. In the runs below they did not shorten the longest delivery wait at all. The watchers of one busy stream are sent more than the whole rate of the budget for bulk flows, so they gained slowly. A standby's first three pages are now free of it. In the simulator, 20 watchers of one stream are then current 8 ms after the first new append, against 86. **Real nodes were timed only on a starved host,** at scale 0.25: in three runs deliveries waited 0 to 16 ms longer than appends of 176 to 231 ms, where earlier builds had 15 to 55 more.

## The alarm

A node that finds a writer silent tells each client in a few bytes: with its next answer, or else by a push from the client's first informant. The client hedges at once, without its patience or an inquiry.
With [agreed takeovers](agreed-takeover.md) the routes come well after the new epochs, so a client can't wait for them.

`silent.json` at scale 0.5 on 32 threads, with agreed takeovers, and before the free pages. The host took too much CPU for the full load. Times are in ms, and these are all the runs in which the writer was suspected within 30 ms.

| variant | cores stolen | new epoch | last held append | longest wait: moved shards | other shards, up to 300 ms | deliveries |
| --- | --- | --- | --- | --- | --- | --- |
| all | 1.1; 0.03 | 31; 31 | 53; 49 | 57; 47 | 20; 23 | 103; 63 |
| the alarm only with answers | 3.7; 2.4; 0.08 | 37; 34; 31 | 74; 61; 58 | 71; 62; 60 | 28; 20; 22 | 113; 101; 96 |
| no alarm | 0.8 | 34 | 69 | 45 | 22 | 64 |
| no standbys | 0.16; 0.02 | 30; 29 | 54; 52 | 55; 58 | 21; 29 | 70; 103 |

So the push brings the last held append about 10 ms forward, and the whole alarm about 15 in a single run. **Neither is shown to shorten the longest wait,** which is that of an append from just before the fault. Other shards' longest calm wait was 13 to 17 ms, so the rush still shows.

**With 10,000 clients,** in one run, the writer was suspected only after 71 to 99 ms, and the longest wait was 220 ms. The bench cuts a node socket by socket, which may be much of that. The last held append came 85 ms after the last new epoch. We did not trace it.

## Moving each thing once

Nothing was changed. A long fault of one node in five makes 51 takeovers, 153 replacements of the dead follower, 153 returns and 51 handovers: 408 changes, so four faults come to about the 1,324 that were counted.
Choosing the stand-in at the takeover would save 51, and put their checkpoints into the rush. A return in one step would save 51 more, but needs a home that catches up outside the epoch. The rest is the price of having three copies again within a second.

## Later routes

With the alarm, a client needs no route to get its appends through, and merging routes is much of the rush. So a trial (1dddf6d4) pushed them 60 ms later, at an eighth of the pace. The host withheld 5 to 21 cores from 13 of its 16 runs at full load. Of the other three, the trial waited 88 ms with nothing stolen, and the usual code 104 and 110 with 0.7 and 1.0 cores stolen. That decides nothing, so it was not adopted.

## Everything together

`silent.json` with `--no-stamps` on a 32-thread virtual machine, at e7058707 and with 0.4.0's nodes in turn, under the same clients. That commit has agreed takeovers, closer keepalives, standbys and the alarm. No run broke a promise. The table leaves out one run of 0.4.0, which lost a core to the host and waited 154 ms. The others lost under 0.3.

| nodes | longest append wait, ms | its median | suspected; new epoch | calm p50; p99 | server cores |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 107, 117, 104, 77, 88 | 104 | 35; 66 | 12.4; 27 | 9.9 |
| e7058707 | 100, 94, 77, 79, 80, 88 | 84 | 31; 47 | 10.4; 25 | 9.9 |

**That is 0.8 of 0.4.0's wait, where the aim was 0.45, and the ranges overlap.** The new epochs come 19 ms sooner. The 37 ms that follow them are as long as before, so the rush is what is left. One new run also had a wait of 166 ms outside the fault, which was not traced.

Two earlier series ran on hosts that withheld CPU. With 4 to 8 cores stolen, the new nodes waited 150 to 429 ms and 0.4.0's 280 to 596, in five runs each. In the other, 0.6 to 22 were stolen. Both builds then waited for seconds in their worst runs, and in their two best the new nodes waited 184 and 198 ms, and 0.4.0's 109 and 141, with less stolen from those.

One more pair each played these, with no violation, lost lease or false alarm. They are the longest append waits of each fault, in ms.

| workload | 0.4.0 | e7058707 |
| --- | --- | --- |
| `failover.json`, with 4.1 and 2.7 cores stolen: silent, frozen, killed, stopped | 244, 461, 262, 294 | **417,** 448, 282, 244 |
| its changes of epoch in those faults | 1,213 | 1,482 |
| `hiccups.json`, on a quiet host | 32, 33, 19 | 34, 32, 14 |

So a gain for `failover.json` is not shown. `noisy.json` and the sweep were not run.
