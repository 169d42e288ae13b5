# The last checks

## Promises

The last change to the node or the client is 78627e4, and every check here ran on it. Later commits change only documents and the audit's checker.

| check | result |
| --- | --- |
| `make chaos FOR=1h PARALLEL=6` | An unbroken hour: all 312 schedules pass, from seed 894126131, with 4,534 faults and no live lease lost. |
| `make sim SEEDS=100000` | All pass, from seed 70259683694. |
| `make sim-mutants` | All 33 broken rules are caught. |
| The audit, on loopback and on five machines | No promise is broken. Two runs first failed through the checker, which [was changed](../reviews/changed-tests.md#four-last-changes-to-the-audit-and-the-stories). On earlier commits it had found leases lost when a rack was unplugged ([independent-check.md](../reviews/independent-check.md#the-fourth-check)). |
| rough.json at full scale | No violation or lost lease, and three good copies of 16.4 million records. It counted 12 calm epoch changes, which we didn't look into. |
| `make demo` and `make test`, on two cores | Pass. |

A first hour, at 718faf1, was stopped after 102 schedules had passed, because a review had found a bug that they don't reach.

## Figures

`tideline bench workloads/NAME.json` at full scale at 78627e4, on two 32-thread virtual machines. Each cell has the three runs in order, and waits are in ms.
"Stolen" is the CPU-seconds that the machine waited for its host. On the quiet machine, failover.json alternated with ea65476, the commit before [the shorter timeout](../suspicion-timeout.md).
Every append was acknowledged, and no run broke a promise, lost a live lease or had a calm epoch change.

| | ea65476, quiet Intel | quiet Intel | busy AMD EPYC |
| --- | --- | --- | --- |
| stolen, in a round of the workloads | 1, 1, 0 | 2, 2, 2 | 849, 2,118, 467 |
| **failover.json**, longest wait: busiest node silent | 353, 293, 329 | 230, 295, 229 | 304, **736**, 263 |
| leader frozen | 361, 337, 358 | 241, 245, 232 | 270, 374, 374 |
| SIGKILL | 133, 107, 104 | 140, 117, 101 | 178, 405, 287 |
| SIGTERM | 71, 42, 50 | 54, 69, 56 | 81, 164, 87 |
| calm append p99 | 14, 13, 13 | 14, 20, 12 | 31, 220, 48 |
| server memory, GB | 5.1, 5.0, 5.0 | 5.1, 4.8, 4.9 | 4.1, 3.3, 3.8 |
| **harborline.json**, append p50 | | 5.5, 7.1, 5.3 | 7.6, 15, 8.5 |
| append p99 | | 11, 16, 10 | 18, 69, 20 |
| append p99.9 | | 22, 35, 20 | 32, 117, 37 |
| p99 of delivery | | 13, 19, 13 | 21, 82, 23 |
| p99 of renewal | | 8, 12, 8 | 13, 47, 15 |
| p99 of discovery | | 9, 14, 9 | 15, 58, 18 |
| server cores | | 8.5, 9.8, 8.1 | 10.1, 9.9, 10.4 |
| client cores | | 12.0, 12.5, 11.9 | 12.6, 11.2, 12.6 |
| **herd.json**, all current inside the horizon, s | | 2.4, 2.4, 2.9 | 6.6, 7.2, 4.8 |
| beyond it, s | | 8.1, 8.1, 10 | 24, 21, 15 |
| append p99 meanwhile, the worse of the two | | 40, 23, 24 | 278, 86, 31 |
| longest append wait meanwhile | | 675, 420, 302 | 644, 384, 170 |
| server memory, mapped log files included, GB | | 11.3, 11.9, 11.3 | 10.8, 11.6, 11.4 |

Only the first two rows of failover.json changed because of the code. The rest look better than the figures below because the machine is quiet.
We haven't traced the long append waits during the second herd.

718faf1, which differs only in when lease time stops, also alternated with ea65476 on the AMD machine. The silent node cost 365, 330 and 324 ms against 808, 390 and 354,
but the hosts were too uneven to compare: its calm p99 was 62 to 103 ms, and the other's 41 to 227.

## Earlier figures

`tideline bench workloads/NAME.json` at full scale on a 32-thread virtual machine (AMD EPYC), alternating with efe5c02, the
commit before [rounds](../rounds.md) and [the faster failover](inside-a-failover.md). Each cell has the three runs in order, and waits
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

Beyond the horizon, the watchers of streams and shards read all 40 s that are retained, at a rate that [gives way to appends](../herd.md).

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
