# A node that is short of CPU works in larger batches

**Problem.** [On a starved host](measurements/failover-on-a-starved-host.md), f05fd4d had waits of seconds where b18acb5 stayed near one, and many changes of epoch when calm. Five machines of 4 cores showed the same: a calm p99 of 754 ms against 198.

**Result.** A failover is now shorter than at b18acb5 with 15% of the time stolen, and about as long with 28%. The calm p99 is still 1.3 to 1.5 times b18acb5's, mostly because of packing.

## How it was staged

On each core, a real-time thread spun for random spells, and pinned the threads that it had displaced until it was done. A guest's kernel can't move a thread off a core that the host withholds, either. Each suspect had a switch, patched in at build time. [The patch](measurements/starving-a-cluster.patch) has all of that.

All runs are of `silent.json`, and b18acb5 had [the same generator](measurements/same-generator-for-b18acb5.patch). None broke a promise, except where the new bench drove b18acb5's nodes. Those ignore its cut and can't serve its prefix watchers, so only their calm waits were used.

## What it was not

Scale 0.35 on eight cores of a quiet machine, with 15% stolen in spells of 3 to 30 ms. Nothing was packed yet. Each cell has the runs' calm p99s, in ms.

| | p99 | server cores |
| --- | --- | --- |
| b18acb5 | 107, 106, 144, 102, 103, 115 | 3.14 |
| 2d3205d | 156, 119, 141, 163, 167, 102 | 3.26 |
| without hedges | 118, 117, 85 | 3.25 |
| without the client's timing of silence | 94, 99, 135 | 3.28 |
| without keepalives and timing by the stream | 142, 138, 132 | 3.21 |
| without fork and join | 110, 125, 115 | 3.28 |
| without yielding to Go's scheduler | 190, 150, 93 | 3.31 |
| slices eight times as long | 120, 99, 112 | 3.25 |
| turns 3 ms apart | 88, 107, 126 | 3.03 |
| rounds, turns and slices twice as long | 115, 112, 122 | 3.14 |
| four times | 104, 115, 98 | 2.96 |
| four times, but turns 1 ms apart | 156, 106, 100 | 3.05 |
| one socket thread | 152, 127, 105 | 3.10 |
| none, with long slices | 108, 88, 76 | 2.88 |

The p99s overlap, so they convict nobody. But only fewer rounds or threads saved CPU, and in the runs that collapsed (2.7 s against 1.1, at scale 0.4) nearly all the wait was in the generator, which shares the cores. **We had guessed at hedges that feed the overload, a thread that spins, and rationing.** No node rationed in any of these runs.

b18acb5 carries each round from the sockets through the turn and back, so a late round is a larger one. With threads of their own, rounds kept their pace.

## The causes

| cause | evidence | change |
| --- | --- | --- |
| A client counted as occasional after four windows, and starved windows end late. A crowd then passed for a closed loop, and got *shorter* rounds. | The mean gap fell from 2 ms to 1.4 to 1.8. | Windows are numbered by the clock. |
| If a goroutine changed threads, its round's whole length counted as work, waits included. That hires threads. | The sockets' load read 1.09 to 1.20, and 0.90 to 0.96 after the first three changes. | Such a round counts like the last. |
| Clients were sure of only 0.5 ms of a turn, by the clock. | On the 4-core machines, one turn spent 57 ms on replication and took one append. Requests waited 350 ms, and nodes rationed. | Clients get as long as all other work has taken, up to 10 ms. |
| Nothing made batches grow. | The table above. | Once the protocol thread waits for a CPU for 20% of the time, a crowd's rounds and turns move apart, to four times as far at 40%. |

At full load on 32 threads, with spells of 2 to 20 ms and a disk. Passes were 128 MiB, so that these short runs packed. The builds ran in turn. In the runs marked *, the host withheld 15 to 45 s more.

| stolen | | longest wait of the failover, ms | calm p99, ms | server cores |
| --- | --- | --- | --- | --- |
| 15% | b18acb5 | 628*, 382, 391 | 191*, 71, 83 | 8.6 |
| | before | 664*, 275, 366 | 537*, 108, 145 | 10.6 |
| | the first three changes | 536, 260, 338 | 180, 91, 144 | 10.5 |
| | **all four** | 297, 215, 347 | 130, 87, 106 | 10.0 |
| 28% | b18acb5 | 691*, 416, 544 | 509*, 116, 96 | 7.2 |
| | before | 563, 628, 431 | 294, 280, 275 | 9.3 |
| | **all four** | 617, 571, 471 | 203, 172, 168 | 8.7 |
| | and packing put off | 532*, 414, 429 | 148*, 160, 115 | 7.6 |

The first three were tried apart only on eight cores of a busy machine, where equal builds differed fourfold. There the p99s were 295, 238 and 81 before, 135, 185 and 130 with the first alone, and 302, 240 and 80 with all three. So **their separate gains are not shown.** With three nodes on four starved cores, the second and third together gave 278 and 245 against 201 and 205, and with the fourth 183 and 185.

On the quiet 32-thread machine the protocol thread waits for 15 to 20% of the time, so rounds stay about 2 ms apart. Most of a starved failover is the timeout, which grows to about 300 ms at both commits.

**A host can still starve it into seconds.** In two later runs the host itself withheld 135 and 212 s in about 30. Failovers took 1.7 and 3.6 s, and nodes rationed. b18acb5 was not run beside them.

## Not kept

- **Putting off packing while the CPU is short.** The last row shows what it gains. But the work is only moved, and a machine that is short for a whole peak would have to catch up within `--pack-after` while it is still short. It needs a bound on the backlog, and a long trial. It is the next thing to try. The packer's profile is flat, except for a third in `pread`.
- **No timing by the stream while some node rations** (in the patch). The 90 calm changes of epoch on the 4-core machines began with one false alarm, from a real stall of 66 to 85 ms. Each alarm moves about 50 shards and then moves them back, so the 155 and 98 probably were one or two. In a story the rule changed nothing, since a full node's gaps already get about as long as its heartbeats. **False alarms remain:** about one staged run in ten had one that moved 30 shards or more, and none of b18acb5's did.
- **Pushing routes to 24 clients a millisecond, not 64.** Five quiet pairs gave 100, 93, 83, 79 and 99 ms against 128, 100, 89, 104 and 82. That is within the noise, and with 10,000 clients the push would take 100 ms.

## The reaction against the fault

[Earlier single runs](failing-over-at-peak.md#what-it-costs-elsewhere) of these looked worse than b18acb5. Other work shared their cores. Here both commits ran at once, each with four cores on which it came first. Waits are in ms.

| three runs | now | b18acb5 |
| --- | --- | --- |
| `noisy.json`: longest wait | 314, 304, 312 | 307, 310, 305 |
| its changes of epoch | 1,024, 1,024, 1,023 | 1,024, 1,024, 1,024 |
| `limping.json` at scale 0.05: each event's longest wait | 51, 34, 31, 114; 47, 38, 44, 55; 41, 26, 68, 116 | 100, 36, 32, 113; 116, 34, 50, 124; 114, 41, 52, 115 |
| its changes of epoch | 602, 604, 608 | 619, 617, 606 |
| `hiccups.json`: longest wait | 52, 47, 45 | 89, 93, 78 |

`squeezed.json` was not run.

**The sweep's cell.** In `5n-3z-load50-stall60s-frozen`, one voter was frozen and a second stalled. Writers replaced those two followers at once, but no close could be committed until the second was back. So 19 shards got a stand-in that they no longer needed, and it was swamped. In [a trial](measurements/no-stand-ins-without-voters.patch), a writer that reached no majority of the voters waited 400 ms before it replaced a follower. Going by the verdict "silent" did nothing, since a writer acts on its own suspicion before a second node has agreed.

| longest wait in ms, on three seeds from | 1 | 4 | 7 | 10 | 13 | 16 |
| --- | --- | --- | --- | --- | --- | --- |
| b18acb5 | 980 | 2,134 | 2,928 | 1,029 | 914 | 2,053 |
| as kept | 2,292 | 875 | 1,119 | 2,066 | 727 | 1,192 |
| the trial | 1,178 | 875 | 1,119 | 2,066 | 727 | 1,192 |

So over six sets of seeds the cell is no worse than at b18acb5: the mean is 1,379 ms against 1,673. The seeds from 10 were not traced.

**The trial was not kept.** The cell still failed by its time short of replicas, 6.2% against the control's 5.0 (6.3 against 5.4 at b18acb5). And `5n-3z-load50-stall10s-nofault` began to fail, with 878 ms against 562. That was not traced, and may be chance: three other sets of seeds hardly changed, and one of them fails either way.
