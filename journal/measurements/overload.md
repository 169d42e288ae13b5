# Overload, lost packets and a lost zone, on 32 threads

Three runs at 82cfcd6. The first five workloads ran at once, each on its own 4 to 8 threads and the same disk. The host withheld CPU: over each round of 6 minutes the threads waited 945, 127 and 45 s for it. No live lease was lost, and only the gRPC runs had violations.

| | 1 | 2 | 3 |
| --- | --- | --- | --- |
| `freeze`: longest wait, ms (all acknowledged) | 93 | 93 | 116 |
| `links`: appends a second in the burst | 1,374 | 1,375 | 1,374 |
| acknowledged, of about 168,000 | 134,092 | 133,626 | 133,464 |
| backlog gone, s after the burst | 73 | 62 | 59 |
| calm again, s after that | not in the 2 s left | 0.5 | 0.9 |
| `cpus`: appends a second in the burst | 41,906 | 81,333 | 67,207 |
| its best second | 76,356 | 100,753 | 99,943 |
| backlog gone, s after the burst | 51 | 32 | 35 |
| calm again, s after that | 0.1 | 4.0 | 0.3 |
| `lossy`: longest wait with a wrong MTU, ms | 429 | 382 | 389 |
| with 2% loss | 230 | 224 | 420 |
| `links` over gRPC, at 450 a second and a burst of 2,790: appends a second | 609 | 618 | 610 |
| violations | 1,673 | 874 | 570 |
| `zones`: longest wait, ms (all acknowledged) | 836 | 534 | 597 |

**CPUs miss the aim** of 80% of the capacity in two runs of three, if the best second is the capacity. The burst was then about twice the capacity, not three times.

**The gRPC violations** were not broken down in these runs. In a shorter run on four cores all 1,330 were P4e, and those printed were appends that the bench's own caller never sent, and refused over 15 s late. It drops stale appends only between sends, and a send blocks while the node doesn't read. Dropping them at each answer too left 50, and by a timer 98, so that is not the whole cause.

## A crash, before and after flow control

`failover.json` with three SIGKILLs, in turn with 033538e, the commit before flow control. No node rationed in any run.

| longest append wait, ms | 033538e | 82cfcd6 |
| --- | --- | --- |
| 1 | 30,403, 28,093, 13,740 | 256, 467, 284 |
| 2 | 146, 216, 301 | 291, 149, 229 |
| 3 | 125, 123, 123 | 159, 139, 186 |

The first run of 033538e lost 721 s of CPU to the host, and its third only 3. So these runs neither show nor rule out a slower failover. The quietest pair leans the same way as [the earlier runs](failover-with-marks-and-credit.md).
