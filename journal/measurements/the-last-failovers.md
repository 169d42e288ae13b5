# The whole of failover.json, before the release

f7d9af0 ran in turn with b18acb5 under [the same generator](same-generator-for-b18acb5.patch), on one 32-thread virtual machine. Each run acknowledged all of its 21 million appends, with no violation and no live lease lost. Waits are in ms.

| | b18acb5 | f7d9af0 |
| --- | --- | --- |
| CPU that the host withheld in 180 s, in s | 78, 9, 444 | 47, 4, 362 |
| longest append wait: the busiest node silent | 235, 175, 187 | 102, 119, 205 |
| the leader frozen | 217, 179, 283 | 126, 94, 196 |
| SIGKILL | 168, 133, 230 | 226, 101, 213 |
| SIGTERM | 75, 74, 213 | 77, 107, 134 |
| longest delivery wait: the busiest node silent | | 184, 150, 700 |
| append p99 between faults | 53, 28, 68 | 50, 67, 107 |
| changes of epoch between faults | 253, 281, 0 | 330, 268, 224 |
| server cores | 10.7, 10.5, 10.0 | 11.3, 11.3, 10.9 |
| server memory, GB | 4.4, 4.6, 4.4 | 4.6, 4.7, 4.3 |

A silent node and a frozen leader cost about 0.6 times what they did, at the median. The aim was a third. The medians for SIGKILL and SIGTERM, the calm p99 and the CPU are worse. The changes of epoch between faults were not traced in either build.
