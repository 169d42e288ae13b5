# The last checks

## Promises

The last change to the client is 32ba5b2. After it, only `accept-loss` changed, to repeat its proposal ([bugs.md](bugs.md)).

| check | commit | result |
| --- | --- | --- |
| `make sim SEEDS=100000` | 32ba5b2 | All pass. So did 204,000 at d7cce65. |
| `make sim-mutants` | d7cce65 | All 32 broken rules are caught. |
| `make chaos` | 32ba5b2 | 86 schedules pass, in about 16 minutes. **It has not had its hour since the last fix.** At d7cce65, 316 passed in 44 + 16 minutes. Of 381 at other commits, two lost a lease, which is mended, and two met a fault of the injector ([changed-tests.md](changed-tests.md)). |
| `make audit`, and the audit on five machines | 32ba5b2 | Passes. It had found leases lost when a relay died ([independent-check.md](independent-check.md)). |
| rough.json at full scale | d2247af | No violation or lost lease, and three good copies of 16.5 million records. |

## Figures

`tideline bench workloads/NAME.json` at full scale on a 32-thread virtual machine (AMD EPYC), alternating with efe5c02, the
commit before [rounds](rounds.md) and [the faster failover](inside-a-failover.md). Each cell has the three runs in order, and waits
are in ms. "Stolen" is the CPU-seconds that the machine waited for its host, and the waits follow it. No run broke P1 to P5.

| failover.json | efe5c02 | dab308c |
| --- | --- | --- |
| longest wait: busiest node silent | 510, 464, 400 | 353, 383, 337 |
| leader frozen | 617, 459, 463 | 359, 343, 392 |
| SIGKILL | 370, 330, 344 | 128, 146, 128 |
| SIGTERM | 218, 221, 231 | 99, **240**, 85 |
| server memory, GB | 2.9 in each | 4.3, 4.1, 4.7 |
| stolen | 63, 12, 2 | 3, 45, 2 |

Three earlier runs, of 92b0fc5, had 390 to 427 ms for the silent node, and 102 to 142 ms for SIGTERM. One run of 32ba5b2's code on a quiet
Intel machine had 323, 341, 142 and 51 ms, with a calm p99 of 13 ms.

| harborline.json | efe5c02 | 6594baa |
| --- | --- | --- |
| append p50 | collapsed, 27, 16 | 10.7, 8.2, 7.9 |
| append p99 | collapsed, 263, 44 | 28, 23, 16 |
| append p99.9 | collapsed, 366, 74 | 44, 113, 32 |
| p99 of delivery | collapsed, 279, 46 | 34, 25, 20 |
| p99 of registry delivery | collapsed, 194, 46 | 31, 26, 18 |
| p99 of renewal | collapsed, 139, 37 | 19, 17, 12 |
| p99 of discovery | collapsed, 145, 40 | 24, 21, 14 |
| server cores | collapsed, 10.6, 11.5 | 10.2, 9.9, 10.2 |
| client cores | collapsed, 13.1, 13.6 | 11.8, 12.0, 12.5 |
| calm epoch changes | collapsed, 0, 0 | 0, 0, 0 |
| stolen | 328, 295, 2 | 112, 126, 2 |

The run that collapsed lost tens of thousands of live leases. Only the third pair had an even chance.

| herd.json | efe5c02 | f34b184 |
| --- | --- | --- |
| all current, inside the horizon, s | 45, 12, 8.0 | 11, 6.5, 4.7 |
| beyond it, s | 47, 30, 26 | 20, 19, 17 |
| append p99 meanwhile, the worse of the two | never, 353, 1,880 | 159, 45, 32 |
| everything served | no, no, no | yes, yes, yes |
| server memory, mapped log files included, GB | 3.3, 2.9, 3.0 | 11.4, 11.2, 11.7 |
| stolen | 1,798, 760, 64 | 1,073, 535, 30 |

Beyond the horizon, the watchers of streams and shards read all 40 s that are retained, at a rate that [gives way to appends](herd.md).

**Against [the baseline](baseline.md)**, which can't carry the full load, at scale 0.25:

| harborline.json | 8525fb3 | d2247af |
| --- | --- | --- |
| server cores | 15.8, 16.3, 15.8 | 5.4, 5.0, 5.3 |
| client cores | 6.1, 6.3, 6.1 | 4.7, 4.4, 4.6 |
| append p99 | 20, 16, 18 | **24, 19, 25** |
| the generator's own lateness, p99 | 3 in each | 20, 15, 20 |

So at that load the tail got worse, and most of it is the generator's. We suspected its growing heap, but touching pages
further ahead changed nothing that we could measure, and we have not found the cause.

**The soak** ran its hour at full scale (d2247af, on an Intel machine), with all 108 million appends acknowledged and no epoch change.

| | minutes 5 to 15 | the last ten |
| --- | --- | --- |
| server cores | 6.5 | 4.8 |
| memory, MB | 2,739 | 2,767 |
| disk, MB | 5,878 | 5,971 |
| p99 of append / delivery / renewal / discovery / replay | 12 / 14 / 8 / 11 / 12 | 6 / 7 / 5 / 6 / 7 |

Nothing grew by 2%. The cores and waits fell by more than the 10% allowed either way, probably because builds and tests shared
the machine early on. Minutes 45 to 50 were within 4% of the last ten.
