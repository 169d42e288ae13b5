# Failover at full load, before and after marks, revisions and credit

`tideline bench workloads/failover.json`, on one quiet 32-thread virtual machine. The two commits ran in turn, three times each. Every run acknowledged all of its 21 million appends, with no violation and no live lease lost or marked.

| | b18acb5 | 83076e6 |
| --- | --- | --- |
| longest append wait, ms: the busiest node silent | 242, 213, 166 | 199, 184, 200 |
| the epoch store's leader frozen | 248, 167, 171 | 226, 195, 169 |
| SIGKILL | 159, 147, 141 | 167, 187, 173 |
| SIGTERM | 107, 82, 97 | 89, 99, 118 |
| append p99 between faults, ms | 33.4, 28.0, 30.2 | 33.8, 34.6, 32.2 |
| server cores | 10.41, 10.32, 10.38 | 10.26, 10.25, 10.23 |
| server memory, MB | 4,486, 4,400, 4,438 | 4,406, 4,581, 4,948 |

The wait for a silent node is within the old range. The wait after SIGKILL is about 25 ms above it, and the p99 about 3 ms. Three runs don't show whether either is real.

## After the rest of flow control, the lease on tokens and the proof after a crash

The same method. Again every append was acknowledged, with no violation and no live lease lost or marked. The host withheld 78 s of CPU from the first run of b18acb5, and under 10 s from each of the others.

| | b18acb5 | cd9dcd3 |
| --- | --- | --- |
| longest append wait, ms: the busiest node silent | 231, 187, 173 | **497, 356, 217** |
| the epoch store's leader frozen | 556, 198, 179 | 204, 200, 182 |
| SIGKILL | 176, 176, 170 | 180, 180, 181 |
| SIGTERM | 133, 83, 94 | 145, 99, 84 |
| append p99 between faults, ms | 41.2, 34.7, 31.2 | 39.4, 39.1, 36.7 |
| server cores | 10.35, 10.54, 10.37 | 10.29, 10.41, 10.41 |
| server memory, MB | 4,432, 4,375, 4,635 | 4,453, 4,626, 4,390 |

**The wait for a silent node is longer in every pair,** and its median is 1.9 times the old one. The host doesn't explain it. The other faults cost what they did, so look at what differs when packets are dropped.

[The cause](../bugs/one-stall-slows-every-failover.md) was found later.
