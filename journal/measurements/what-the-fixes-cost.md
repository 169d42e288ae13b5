# What the fixes after a2e46cfa cost in failover.json

b0aa369 ran in turn with a2e46cfa, three times each, on one virtual machine of 32 threads (`bin/tideline bench workloads/failover.json`). It has the fixes that touch the append path: a check for a waiting deletion, one for a backup's cut, the shared applier, and the quota's samples. The workload has no groups, quotas or archive, so it says nothing of those.

Each run acknowledged all of its 21 million appends, with no violation and no live lease lost. The host starved the first pair. Waits are in ms.

| | a2e46cfa | b0aa369 |
| --- | --- | --- |
| CPU that the host withheld, in s | 907, 1, 2 | 418, 1, 3 |
| longest append wait: the busiest node silent | 483, 103, 86 | 580, 191, 90 |
| the leader frozen | 3,230, 107, 123 | 111, 96, 277 |
| SIGKILL | 1,720, 99, 92 | 156, 129, 205 |
| SIGTERM | 1,790, 136, 65 | 97, 133, 78 |
| append p50 between faults | 28.0, 11.4, 11.2 | 16.8, 11.9, 11.6 |
| append p99 between faults | 1,610, 34, 39 | 187, 233, 40 |
| server cores | 10.2, 11.1, 11.3 | 10.5, 11.3, 11.4 |

In the two sound pairs the fixes cost about 1% of CPU and 4% at the median. SIGKILL was worse in both, and one run had a wait of 999 ms between faults. Neither was traced, and two pairs can't tell them from noise: an earlier [run of nearly the same code as a2e46cfa](the-last-failovers.md) gave 101 to 226 ms for SIGKILL.

## d12b1ac1

The same method, with the fixes to leaps, doubts, budgets and pings. Every run acknowledged all appends, with no violation and no live lease lost. The host was noisy in five of six runs, so no pair is sound.

| | a2e46cfa | d12b1ac1 |
| --- | --- | --- |
| CPU that the host withheld, in s | 1,012, 4, 69 | 141, 142, 44 |
| longest append wait: the busiest node silent | 545, 97, 104 | 6,830, 125, 176 |
| the leader frozen | 1,580, 219, 2,930 | 4,030, 196, 195 |
| SIGKILL | 431, 247, 142 | 182, 303, 145 |
| SIGTERM | 173, 94, 85 | 399, 225, 138 |
| append p50 between faults | 52.1, 13.3, 15.3 | 33.0, 18.3, 16.2 |
| append p99 between faults | 350, 103, 1,610 | 4,940, 72, 67 |
| server cores | 10.1, 11.2, 10.8 | 11.3, 11.1, 11.5 |

The silent node and SIGTERM were worse in all three pairs. d12b1ac1's first run had a wait of 7.3 s, and a2e46cfa's third one of 4.7 s. None of that was traced.

## Was that a regression?

We found none. The rules of detection, sealing, handover and pushing routes that these faults use have not changed, and the simulator took the same CPU for both versions. These are the medians and the largest of the longest append waits, in ms. The later side is f050fa20 in the saturated runs, and has some fixes after it in the others.

| | faults on each side | a2e46cfa | later |
| --- | --- | --- | --- |
| simulator, 20% busy: silent node | 30 | 231, 408 | 228, 421 |
| SIGTERM | 30 | 216, 361 | 197, 356 |
| simulator, 50% busy: silent node | 30 | 46, 1,172 | 48, 1,338 |
| SIGTERM | 30 | 786, 1,444 | 812, 1,291 |
| real nodes, scale 0.05 on five cores: silent node | 9 | 45, 61 | 50, 71 |
| SIGTERM | 9 | 24, 60 | 23, 90 |
| real nodes, scale 0.08 on three cores, saturated: silent node | 12 | 152, 304 | 154, 231 |
| SIGTERM | 12 | 224, 323 | 313, 728 |

The real runs had failover.json's load, with each fault three times a run, and their logs in memory. The last row is the only clear difference. There the nodes and the generator shared full cores, and in the run that we read most of the wait was in the generator. The later nodes took 1 to 4% more CPU in the three pairs in which they were worse, which may be enough where none is spare. They also took 8 to 20% more memory at scale 0.05. Neither was traced, and the full scale was not run again.

## 70c76e6a against a2e46cfa

The whole of `workloads/failover.json`, three runs each in turn, on 32 cores that ran nothing else. Each commit ran its own bench. The host starved a2e46cfa's first run, so only the second and third pairs are sound. Waits are in ms.

| | a2e46cfa | 70c76e6a |
| --- | --- | --- |
| CPU that the host withheld, s | 93, 4, 5 | 12, 3, 2 |
| Longest append wait: silent node | 147, 104, 102 | 95, 107, 85 |
| Leader frozen | 214, 96, 105 | 142, 100, 100 |
| SIGKILL | 183, 93, 196 | 115, 104, 100 |
| SIGTERM | 88, 98, 77 | 88, 81, 73 |
| Whole run | 328, 162, 241 | 196, 251, 163 |
| Calm median | 18.3, 12.4, 12.8 | 13.8, 12.6, 12.3 |
| Calm p99 | 74, 39, 50 | 51, 64, 40 |
| Server cores | 11.8, 11.7, 11.6 | 11.6, 11.5, 11.6 |
| Changes of epoch when calm | 204, 292, 265 | 265, 283, 293 |

No run lost an append or a live lease, or had a violation. Three pairs can't tell these differences from noise, and the earlier timing's longer failovers did not recur. Each run's longest wait fell outside its faults. A whole run of 70c76e6a took 6 to 7 s longer in both sound pairs, outside the load. Neither is traced.

## ac492701 against a2e46cfa

The same method. The host withheld more CPU in every run than in the last section's sound pairs, and unevenly, so no pair is as sound as those. Waits are in ms.

| | a2e46cfa | ac492701 |
| --- | --- | --- |
| CPU that the host withheld, s | 78, 13, 12 | 33, 30, 21 |
| Longest append wait: silent node | 167, 100, 102 | 114, 162, 110 |
| Leader frozen | 357, 553, 106 | 120, 166, 208 |
| SIGKILL | 207, 129, 151 | 172, 521, 2,994 |
| SIGTERM | 183, 87, 98 | 130, 79, 69 |
| Whole run | 656, 553, 205 | 331, 902, 2,994 |
| Calm median | 16.7, 14.2, 14.9 | 14.7, 15.6, 13.7 |
| Calm p99 | 321, 64, 74 | 55, 364, 77 |
| Server cores | 11.7, 11.6, 11.6 | 11.5, 11.5, 11.4 |
| Changes of epoch when calm | 233, 260, 237 | 250, 241, 254 |

Each run acknowledged all of its 21 million appends, with no violation and no live lease lost.

SIGKILL was worse in two pairs. The node is killed at 70 s and started again at 80 s. In ac492701's third run, each second from 84 to 89 had an append that waited 1.6 to 3.0 s, so those waits followed the restart. That fault had 471 changes of epoch, against 280 to 302 in the other five runs. In its second run, the 521 ms was at 73 s, and the 902 ms at 116 s, when calm. None of this is traced, and three pairs can't tell whether the code or the host caused it.

Three more pairs followed, by the same method on a fresh machine. The host was noisy again, and withheld 25 s or more in five of the six runs.

| Pairs 4 to 6 | a2e46cfa | ac492701 |
| --- | --- | --- |
| CPU that the host withheld, s | 250, 59, 25 | 112, 103, 4 |
| Longest append wait: silent node | 199, 119, 99 | 115, 100, 105 |
| Leader frozen | 867, 124, 102 | 149, 124, 85 |
| SIGKILL | 136, 102, 118 | 216, 218, 114 |
| SIGTERM | 131, 113, 82 | 107, 135, 77 |
| Whole run | 867, 230, 190 | 216, 220, 148 |
| Calm median | 22.9, 15.5, 13.9 | 16.5, 17.0, 12.4 |
| Calm p99 | 232, 59, 50 | 67, 70, 40 |
| Server cores | 11.2, 11.4, 11.5 | 11.3, 11.3, 11.6 |
| Changes of epoch when calm | 336, 260, 254 | 227, 226, 264 |

Each of these runs also acknowledged all of its appends, with no violation and no live lease lost.

Waits as long as 521 and 2,994 ms did not recur on ac492701, but SIGKILL was again worse in two pairs. Both of those waits, 216 and 218 ms, were at 80 s, the second of the restart. The fault had 274 to 315 changes of epoch on ac492701, and 279 to 285 on a2e46cfa. Over all six pairs, SIGKILL was worse on ac492701 in four, with a median of 217 ms against 132. None of this is traced, and these runs neither show a regression nor rule one out.

## ea849c47

The same method, after a check was added to conditional appends, and the Go client began to count late answers to renewals. Later commits change neither the append path nor failover. The host withheld twice as much CPU in ea849c47's first run as in any other. Waits are in ms.

| | a2e46cfa | ea849c47 |
| --- | --- | --- |
| CPU that the host withheld, s | 17, 4, 8 | 34, 9, 5 |
| Longest append wait: silent node | 214, 107, 97 | 937, 90, 75 |
| Leader frozen | 222, 148, 234 | 514, 155, 119 |
| SIGKILL | 195, 102, 163 | 141, 201, 175 |
| SIGTERM | 88, 63, 81 | 80, 83, 91 |
| Whole run | 257, 314, 335 | 1,170, 201, 182 |
| Calm median | 15.3, 11.5, 14.3 | 13.0, 12.9, 13.6 |
| Calm p99 | 84, 38, 168 | 579, 48, 79 |
| Server cores | 11.8, 11.3, 11.0 | 11.1, 11.3, 11.1 |
| Changes of epoch when calm | 314, 333, 282 | 263, 271, 290 |

Each run acknowledged all of its 21 million appends, with no violation and no live lease lost. The first run's longest waits were all between 31 and 38 s, and are not traced. SIGKILL was worse in two pairs, with a median of 175 ms against 163.
