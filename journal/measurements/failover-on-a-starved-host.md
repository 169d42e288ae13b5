# Failover at full load, on a starved host

`tideline bench workloads/failover.json` on one 32-thread virtual machine, which also runs the generator. The two commits ran in turn, three times each. b18acb5 had [the same cut and the same workers' heap](same-generator-for-b18acb5.patch). Every append was acknowledged, and no run had a violation of P1 to P5 or lost a live lease.

| | b18acb5 | f05fd4d |
| --- | --- | --- |
| CPU that the host withheld, s | 673, 681, 1,125 | 133, 455, 1,159 |
| longest append wait, ms: the busiest node silent | 493, 267, 783 | 195, 514, **2,960** |
| the leader frozen | 311, 366, 558 | 320, 266, **3,730** |
| SIGKILL | 237, 306, 418 | 204, 240, **2,050** |
| SIGTERM | 351, 353, 546 | 205, 593, 824 |
| longest delivery wait for the silent node, ms | not reported | 277, 851, 4,430 |
| calm p50, ms | 34, 28, 47 | 21, 46, 122 |
| calm p99, ms | 148, 102, 178 | 111, **568, 1,090** |
| p99 of the generator's own lag, ms | 44, 21, 38 | 26, 179, 406 |
| changes of epoch when calm | 2, 0, 0 | **155, 98,** 2 |
| server cores | 10.1, 10.0, 9.1 | 11.5, 11.2, 10.3 |
| client cores | 11.5, 11.4, 10.5 | 12.1, 11.6, 10.0 |

A run takes about 190 s, so the host withheld up to six cores on average. These runs therefore don't say what a quiet machine would give.

They do show that **f05fd4d bears a shortage of CPU worse than b18acb5.** It was worse in the second pair with less withheld, and four times as bad in the third with the same. Its servers take 1.2 to 1.4 cores more, which is about what [packing](../steady-packing.md) costs. We guess that this fills the machine, and did not test it. Nor did we trace the changes of epoch when calm, which may be false alarms of the quicker detection.

## Half as long, as the host grew quiet

The same file cut to 75 s, with the SIGKILL at 66 s and no SIGTERM. Nodes packed 7 GB in each run. Again every append was acknowledged, with no violation and no live lease lost.

| | b18acb5 | ae1b68b |
| --- | --- | --- |
| CPU that the host withheld, s | 348, 28, 2 | 440, 3, 2 |
| longest append wait, ms: the busiest node silent | 212, 202, 168 | **2,520,** 98, 112 |
| the leader frozen | 733, 194, 167 | 134, 104, 121 |
| SIGKILL | 1,140, 170, 147 | 187, 116, 111 |
| at any time | 1,140, 274, 168 | **6,680,** 117, 195 |
| longest delivery wait for the silent node, ms | not reported | 2,550, 133, 168 |
| calm p99, ms | 386, 50, 32 | **3,720,** 41, 62 |
| changes of epoch when calm | 0, 27, 21 | 20, 19, 23 |
| server cores | 10.0, 10.4, 10.6 | 10.6, 11.2, 11.5 |

So on a quiet machine a silent node costs 0.5 to 0.7 times what it did, and on a starved one far more. [The causes](../short-of-cpu.md) were found later.
