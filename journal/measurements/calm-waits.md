# Calm waits at full load, and why they miss

This was the first attempt. [The second](../rounds.md) got further, and brought back one thing that is rejected here.

The aim was an append p99 of 5 ms on 10 server cores and 12 client cores, with all of
them on one 32-thread machine. We reach about 45 ms at best, on 11 and 14 (97 to 215 ms in
[the final runs](final-checks.md), on a busier host). This is what was tried.
Unless it says otherwise, a figure is the range of three alternating runs of a shortened
harborline.json or failover.json at scale 1, on virtual machines (AMD EPYC).

## Where the time goes

A profile of one node, just after sessions were framed: writing to clients 27%, the
node's own thread 28%, reading from clients 11%, the collector 10%, links to other nodes
10%, the disk 6%. More than a third of it all is inside system calls, on both sides.
There is no hot spot in the clients either: reading 39%, writing 24%, Go's scheduler 12%.

But the waits are not work. With the machine 80% busy, the kernel's own counters show each
process's threads waiting for a CPU about as long as they run (10 s run and 11.6 s waited,
for a node, over 4 s), and an append crosses about fourteen threads. A renewal, which
touches no disk, has a p99 of 35 ms against the append's 45.

## What helped

| change | before | after |
| --- | --- | --- |
| Batches of a busy watch 3 ms apart; the table of producers without pointers; a heap ballast and at most 8 threads; twice the threads in the generator (6e0df4d to 3a9e423) | 11.2 to 11.3 server cores, 1.2 GB | 9.5 to 10.5 cores, 2.5 GB |
| The node takes its turns in step with the poller's rounds; the generator collects less often (3a9e423 to 4ea9770) | 11.7 to 12.2 cores; p99 47, 65, 815 ms | 11.3 to 11.5 cores; p99 43, 46, 49 ms |

These were measured in groups, so I can't say what each part gave. The first pair ran
while the host was taking a fifth of the CPU away, so only its cores mean anything,
and clients rose from 10.4 to 11.0 cores to 12.4 to 13.0. The 815 ms run lost CPU too.
The second change raised the median from 11 to 15 ms to 15 to 18 ms in the undisturbed runs.

## What didn't

I guessed that messages between nodes and syncs were the cost, and doubled the poller's
round to 1 ms and the gap between syncs to 2 ms, with 4 threads a node. Server cores fell from
11.0 to 11.6 to 10.6 to 10.9, the median rose, and the p99 stayed (40, 59, 310 ms against 43,
45, 61 ms, the worst of each while the host took CPU away). It was not kept. What costs is the
half a million or so messages a second between clients and nodes, which no batching
inside a node can touch.

I guessed that the client's hand-over of each request to a sending goroutine cost a tenth of
its CPU, and wrote lone requests from the caller instead (5627614, removed in the next commit).
Clients took 14.0 to 14.1 cores with it and 14.0 without.

I also spent a quarter of an hour reading waits off a machine that was running the
simulator and the chaos tests at the same time. Only its profiles were any use.

## What is left

- Probes may cost most of a core in all ([renewals.md](../renewals.md)). They could ride on the
  envelopes that carry records, if that can be done without making renewals queue behind appends.
- A process-wide poller would make the generator much cheaper, but a real machine has one
  client with five connections and would gain nothing. It was left out for that reason.
- Light load is costly: 7.6 cores for 7,500 appends a second, since below the poller's
  threshold every append has its own messages, syncs and wake-ups.
