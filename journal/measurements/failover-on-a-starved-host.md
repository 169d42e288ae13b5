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
