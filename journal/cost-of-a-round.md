# The cost of a round

**Superseded** in part by [socket threads](socket-threads.md): rounds no longer overlap. The pace, the poller and the collector are still as chosen here.

At 40711d0, five nodes took 10.4 cores for Harborline, 6.4 for 40% of it, and 4.7 for 5%. The aims were 7 cores, 2 at 5%,
and half the p99. **Only the aim at 5% is nearly met, and it is paid for in latency.**

All figures are of harborline.json cut to 6 or 8 s, on 32-thread AMD virtual machines. "Quiet" ones had nothing else on them, though
their host withheld CPU from some runs. "Shared" figures are single runs on 16 threads of a busy machine, and only large steps in them mean anything.
In runs this short, the last second is twice as slow as the others and raises the p99. We didn't find out why.

## Where the cores go

`perf record -e cpu-clock -g`, shared, in cores for five nodes:

| | 75,000 appends/s, rounds 1 ms apart | the same, 2 ms apart, on one goroutine |
| --- | --- | --- |
| writing to clients | 1.2 | 1.2 |
| reading sockets, and epoll | 0.8 | 0.6 |
| writing to peers, and decoding what they send | 0.6 | 0.3 |
| the log: writes, syncs, index and catalog | 1.5 | 1.1 |
| turns | 1.4 | 1.0 |
| Go's collector and scheduler | 0.4 | 0.4 |
| in all, with the rest | 6.6 | 5.0 |

Outside the kernel the profile is flat. A round has a cost whatever it reads, and work seems to cost more when rounds move between cores.

## What was tried

| setting | load | server cores | p50, ms | kept |
| --- | --- | --- | --- | --- |
| as it was | 5%, shared | 4.7 | 2.1 | |
| one goroutine runs the rounds | | 4.2 | 2.0 | while it keeps up |
| and rounds 1 ms apart | | 3.0 | 3.3 | |
| and syncs 2 ms apart | | 2.6 | 4.4 | no |
| one goroutine, rounds 2 ms apart | | 2.5 | 6.1 | when 8 clients send in 10 ms |
| as it was | 40%, shared | 6.4 | 4.6 | |
| a goroutine each to read, to take turns and to write | | 7.3 | 7.0 | no |
| as it was | full, quiet, three runs | 10.3 to 10.6 | 8.5 to 19 | |
| rounds 2 ms apart | | 9.5 to 9.7 | 12 to 13 | no |
| never more than one goroutine | | 7.3 to 7.4 | 20 to 21 | no: the p99 was 45 to 54 ms |
| new code, rounds 1 ms apart | | 10.3 to 10.6 | 10.8 to 39 | |
| and a round waits for a turn that is under way | | 10.5 to 10.7 | 8.9 to 13.4 | yes |

So at full load, cores and waits trade against each other, and we chose the waits. A crowded round now waits for 24 frames, for 1 to 2 ms (`poller/pace.go`).
Clients that each wait for an answer get less done once there are enough of them to be a crowd. That turned out to be half, and [is mended](closed-loops.md).

Two small changes have no figures of their own. The catalog lengthens a span's entry when it is read, and not for every batch, which had been 3 to 4% of the profile.
Repair looks at about 1,024 old epochs in a tick, where it looked at up to 16,384 ([old-epochs.md](old-epochs.md)).

Not built: holding answers so that they share a write with deliveries. A connection has about 35 of both a second, so by arithmetic a wait of 3 ms would merge a tenth of them.

## The poller's control

Commit 424c8f0 has the same frames with a reading and a writing goroutine for each connection, and turns 2 ms apart. Full load, quiet, three runs in turn with the poller at the same gap:

| | server cores | p50, ms | p99, ms | memory, GB |
| --- | --- | --- | --- | --- |
| goroutines for each connection | 13.0 to 13.4 | 16 to 24 | 48 to 124 | 3.4 to 3.6 |
| the poller | 9.6 to 10.0 | 13 to 18 | 28 to 43 | 1.6 |

The poller stays. The control was not tuned, and its clients took 1.5 cores less.

## Huge pages and the hand-driven collector

Full load, quiet, three runs each. The last two rows are from a second machine, with the new code.

| | server cores | p99, ms | memory, GB |
| --- | --- | --- | --- |
| both | 10.3 to 10.6 | 21, 36, 158 | 2.8 to 3.0 |
| the collector alone | 10.7 to 11.0 | 26, 30, 38 | 2.4 |
| huge pages, `GOGC=400` | 10.2 to 10.7 | 21, 25, 42 | 2.5 |
| neither, `GOGC=200` | 10.6 to 10.9 | 27, 32, 48 | 1.6 |
| the same | 10.3 to 10.6 | 25, 55, 813 | 1.6 to 1.9 |
| neither, and Go's default | 10.6 to 10.8 | 25, 27, 32 | 1.1 |

The collector gained nothing. Huge pages saved about 4% of the CPU, which doesn't pay for a trick on the runtime's addresses. So we deleted both.

**That was wrong, and both are back.** Those runs had no fault, and so missed the figure that matters most. Later runs of failover.json, cut to 10 s with its silent node, in turn on a quiet machine:

| | longest wait at the silent node | server cores | calm p99, ms | memory, GB |
| --- | --- | --- | --- | --- |
| 40711d0 | 231, 193, 155 ms | 10.8 to 11.1 | 76, 28, 29 | 2.9 to 3.0 |
| the new code, with Go's defaults | **628,** 177, **757 ms** | 10.7 to 10.8 | 34, 27, 29 | 1.5 to 1.6 |
| the new code, with both | 195, 187, 181 ms | 10.0 | 36, 32, 25 | 2.9 to 3.0 |
| and the generator with both too | 201, 186, 192 ms | 10.2 to 10.3 | 36, 39, 26 | 2.9 to 3.0 |

An independent review had also seen starved nodes do much worse without them. We didn't separate the two here. `GOGC=400` alone gave 171, 241 and 653 ms, the last two on a starved host.
The generator does without them.

Package `pages` is another matter, and stays: it keeps a large copy from stopping the process.

## Before and after

40711d0 against 0899989, quiet, three runs of each in turn, measuring 4 to 12 s. The generator is the same in both.
The host withheld much CPU from the first old run, and some from the first new one.

| | server cores, before | after | append p50 / p99 in ms, before | after |
| --- | --- | --- | --- | --- |
| 5% of the load | 4.7, 4.3, 4.6 | 2.5, 2.0, 2.1 | 5.1 / 13, 2.0 / 4.0, 2.3 / 5.6 | 6.0 / 9.3, 5.7 / 8.5, 5.7 / 8.2 |
| the registry alone (the p99 of renewals) | 4.6, 3.6, 3.8 | 2.7, 2.4, 2.6 | 18, 4.7, 5.0 | 9.2, 8.6, 8.7 |
| appends alone | 9.1, 8.2, 8.6 | 8.9, 7.5, 8.6 | 17 / 63, 6.2 / 13, 6.4 / 14 | 14 / 31, 6.3 / 14, 8.3 / 21 |
| failover.json, cut to its silent node | 8.9, 10.1, 10.8 | 10.7, 10.9, 10.9 | 246 / 1,208, 8.5 / 21, 10 / 32 | 14 / 43, 10 / 29, 10 / 27 |

The silent node cost 2,176, 138 and 208 ms before, and 197, 155 and 198 after. Memory at full load fell from 2.8 to 3.1 GB, to 1.4 or 1.5.
A lone append (`make measure WHAT=lone`, shared) had a p50 of 1.9 ms before, and 1.8 after. The floor was not run beside these.

At full load nothing was gained, and about 4% of the CPU was lost with the huge pages. What remains there is a system call
for each message to or from a client, and first touches of memory all along an append's path.

## Where that leaves us

This is c093469, with forwarding, the new gateway, the two rules for room and the collector back. Every append was acknowledged, no promise broke and no live lease was lost.

failover.json cut to 46 s, with a silent node and a SIGTERM, in turn with 40711d0. The host withheld some CPU from the first pair.

| | 40711d0 | now |
| --- | --- | --- |
| silent | 251, 155, 158 ms | 176, 196, 159 ms |
| SIGTERM | 100, 53, 72 ms | **97, 92, 129 ms** |
| calm p99 of appends | 39, 21, 19 ms | **29, 31, 26 ms** |
| server cores | 11.1, 10.6, 10.7 | 10.2, 10.3, 10.0 |
| client cores | 11.9, 12.6, 12.7 | 13.2, 13.4, 13.3 |

**The calm p99 and SIGTERM are worse than before, and we haven't traced why.** The generator lost its own collector, and rounds overlap less.

These had nothing in turn with them. The host withheld a tenth to a sixth of the CPU that they asked for.

| | three runs |
| --- | --- |
| all of failover.json: silent | 343, 378, 558 ms |
| the leader frozen | 426, 200, 436 ms |
| SIGKILL | 334, 183, 354 ms |
| SIGTERM | 432, 123, 176 ms |
| calm p99; the busiest writer against the mean | 99, 75, 87 ms; 1.04, 1.10, 1.02 |
| 8 s of harborline.json at `--scale 0.05`: server cores; p99 | 2.1 to 2.2; 8.3 to 8.4 ms |
| at `--scale 0.5` | 6.3 to 6.4; 14 to 16 ms |
| at `--scale 0.5 --api grpc` | 14.1 to 15.4; 75 to 103 ms |
