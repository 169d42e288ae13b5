# Failover at full load, with packs, socket threads, hedges and handovers

`tideline bench workloads/failover.json` on one 32-thread virtual machine, which also runs the generator. The two commits ran in turn, three times each. b18acb5 had [the same quick cut](quick-cut-for-b18acb5.patch), which shortens its wait for a silent node. No run had a violation of P1 to P5.

| | b18acb5 | 9acb73a |
| --- | --- | --- |
| CPU that the host withheld, s | 340, 4, 27 | 32, 3, 160 |
| longest append wait, ms: the busiest node silent | 538, 150, 151 | **1,110, 136, 521** |
| the epoch store's leader frozen | 272, 182, 176 | **1,610, 185, 345** |
| SIGKILL | 228, 136, 191 | **416, 832, 307** |
| SIGTERM | 282, 85, 89 | **244, 264, 204** |
| append p99 between faults, ms, worked out from the report's ratios | 260, 33, 39 | 153, 62, 159 |
| the generator's lag, p99 in ms | 44, 7, 10 | 88, 19, 75 |
| changes of epoch when calm | 109, 268, 226 | 0, 76, 0 |
| server cores | 10.2, 10.4, 10.5 | 12.4, 12.1, 12.4 |
| server memory, MB | 4,169, 4,251, 4,297 | 4,247, 4,975, 4,387 |
| disk bytes for each byte of payload and copy | 1.25, 1.36, 1.33 | 2.22, 2.34, 2.17 |

**Each fault's median is 1.9 to 3.5 times the old one.** Even the quietest run was worse after SIGKILL and SIGTERM.

## What packing costs

These are builds of ee704c2, in turn, twice each. The workload was cut to 58 s, with the silence at 22 s, SIGKILL at 37 s and SIGTERM at 51 s. The host withheld under 10 s from each run.
Packing was put off with a `packAtBytes` of 2^50, and socket threads by having `mostSocketThreads` return 0.

| build | silent, ms | SIGKILL | SIGTERM | calm p99 | generator's lag p99 | server cores |
| --- | --- | --- | --- | --- | --- | --- |
| as it is | 481, 208 | 191, 173 | 175, 200 | 41, 41 | 36, 16 | 12.4, 11.8 |
| no packing | 140, 133 | 142, 125 | 130, 136 | 38, 31 | 9, 9 | 10.8, 11.0 |
| no socket threads | 1,020, 971 | 823, 852 | 1,010, 1,120 | 185, 232 | 4, 4 | 7.3, 7.3 |
| neither | 740, 872 | 1,010, 754 | 916, 776 | 277, 438 | 4, 4 | 6.4, 6.4 |

**Packing explains much of the loss.** It adds 0.9 to 1.6 cores to a machine that is nearly full: the generator's lag doubles or more, and the nodes log 14 to 23 stalls for want of a CPU in place of 5 to 9. A pass gives way neither to a failover nor to a busy node, and one that is behind stops resting. A node that says it is busy also loses stream timing and hedges, which may be why the bad runs are so much worse. That was not traced.

**It doesn't explain SIGTERM.** Without packing, a planned stop still costs 130 to 136 ms, against 85 to 89 in b18acb5's two quiet runs of the longer workload. Nor is the 832 ms after SIGKILL on a quiet host explained.

**Not tried:** pausing a pass while a member is suspected or busy, a lower priority for the packer's thread, and nodes on machines of their own.
