# The clients' side: their CPU, other shapes of load, and herds

The aims were 9 client cores for harborline.json, down from 12.6, and appends that a herd doesn't delay. **Both are missed.**

Every run here had eight cores of a machine that other work also used, at times so heavily that the generator was seconds behind with the old
code and the new alike. Those runs are left out of the tables. None broke a promise, lost a live lease or left an append unacknowledged. Nothing was run at full scale.

## Whose wait it is

The report now splits an append's wait at the call, and has the waits of a probe, an idle client in a process of its own
([workloads/README.md](../../workloads/README.md#whose-wait-it-is)). Stamps inside the client were considered. They would miss the time that an answer
lies unread in its socket, which is most of what a busy process adds.

## CPU

harborline.json at scale 0.2, which is one worker's share of the whole, for 12 to 15 s. The old code took 2.09 and 2.15 client cores, and the new 2.30 and 2.23. A later pair, on a crowded machine, had 1.86 and 2.04.
On the new code, two runs of each setting:

| the worker's settings | client cores | append p99, ms |
| --- | --- | --- |
| huge pages and the hand-driven collector, as before | 2.09, 2.16 | 19, 21 |
| **`GOGC=800`, 4 threads (kept)** | 2.20, 2.26 | 26, 14 |
| `GOGC=400` | 2.25, 2.08 | 30, 17 |
| `GOGC=100` | 2.27, 2.35 | 67, 64 |
| `GOGC=800`, 3 threads | 2.13, 2.11 | 19, 18 |
| `GOGC=800`, 2 threads | 1.69, 2.00 | 48, 92 |

So giving up the tuning that no user has costs about 5%, and batched renewals did not visibly win that back.
The profile is flat. The kernel has 41%: sending is 17% of the whole, and receiving 13%, of which over half is sending TCP's acknowledgements. Go's scheduler has 10% and
allocation 7%. In the client's own code, the lines that show are the first to touch a shard, a link or an attempt: 300 clients share one cache.
We found nothing in the library worth more than a few percent. Fewer and cheaper packets are what is left.

## Other shapes

`tideline bench workloads/shapes/NAME.json --scale 0.15` (0.3 for fan-out), one run each, before the changes below. Times are in ms.

| shape | calm append p99 | in the herd | its parts: generator, client, nodes | all current | longest wait in the fault |
| --- | --- | --- | --- | --- | --- |
| many-leases | 5 | 364 | 357, 14, 15 | 15 | 8,255, with every node frozen for 8 s |
| many-clients | 3 | 403 | 151, 368, 7 | 576 | 145 |
| many-streams | 12 | 20 | 4, 16, 15 | 88 | 158 |
| big-services | 6 | 8 | 2, 7, 7 | 229 | 29 |
| wide-watchers | 4 | 9 | 2, 8, 5 | 182 | 97 |
| fan-out | 9 | 100 | 64, 28, 3 | 346 | 29 |

In many-leases the generator resumed 45,000 leases before it sent another append. It now takes turns, and with turns of 64 leases the p99 was 23 ms.
The last of them then waited 0.9 s, too near the second that the checker allows a returning machine, so a turn is 256.
In many-clients 2,250 clients dial at once, and the nodes are not what they wait for. That was not mended.

## A large herd

`--scale` shrinks a herd by its square. So we took herd.json at 0.15 with one cut of 15 s, and also 0.15 of its streams and services and a watcher for every shard.
The nodes' rate of catching up does not shrink, so one worker gets what five would share. The append p99 was 597 ms: 554 in the generator, and 19 for the probe.

A profile of that second had a fifth of the worker's CPU in `frame.Splitter`, which appended each whole read to an unfinished frame and doubled the buffer.
Another 15% was the history's lanes growing. Both now copy only what they must, and in a second profile they were 6% and 7%. The next runs had 388 ms against 506 for the
old code, with all current in 0.77 s for both. That is one run each, and within the noise.

An execution trace showed the pacers waiting 0.9 s in all for clients' locks. We guessed that these waits add up, one machine after another, and gave each append
a goroutine when the pacer was over 10 ms late. That was no better, 573 and 731 ms, and was taken out.

What remains seems to be a process with more to do than it has CPU for, in which Go's scheduler can't put an append first. A node slows a herd when its own
turns are late, but nothing does when a client is late. Not tried: a client that gives its watchers less credit while its timers run late.
