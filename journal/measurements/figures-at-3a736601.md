# The figures at 3a736601

Three fresh 32-thread AMD EPYC virtual machines, A, B and C, ran these, with builds and systems in turn. Waits are in ms, and "stolen" is the cores that the host withheld. No run of the bench had a violation, a lost lease or an unacknowledged append. 0.4.0 is 5a5ee95c's nodes under 3a736601's bench and clients, with `--no-stamps`.

## silent.json

The pages leave out runs with over 0.5 cores stolen, a rule that was set beforehand. A left only two quiet runs of the new build, so B ran three more pairs. With every run, the medians are 101 and 128 ms, and without the starved ones 84 and 106: **0.8 either way, where the aim was 0.45.**

| | stolen | longest append wait in the fault | in the whole run | longest delivery wait in the fault | calm p50 | calm p99 |
| --- | --- | --- | --- | --- | --- | --- |
| A, 0.4.0 | 0.30, 5.9, 1.4, 0.10, 0.69, 0.13, 4.2 | 115, 313, 140, 87, 182, 115, 171 | 115, 339, 140, 100, 182, 115, 183 | 224, 356, 184, 213, 245, 185, 243 | 13.1, 38, 18, 12.4, 15.6, 12.9, 28 | 27, 208, 45, 31, 36, 30, 59 |
| A, new | 3.0, 0.16, 0.16, 0.503, 6.9, 0.90 | 169, 77, 101, 160, 406, 136 | 188, 93, 101, 160, 420, 136 | 206, 97, 121, 171, 773, 220 | 17, 11.8, 10.6, 12.2, 34, 14.9 | 52, 27, 25, 29, 183, 46 |
| B, 0.4.0 | 0.11, 0.08, 0.09 | 149, 88, 96 | 149, 90, 106 | 236, 181, 184 | 14.4, 14.5, 13.4 | 33, 32, 28 |
| B, new | 0.12, 0.01, 0.01 | 95, 84, 79 | 119, 90, 85 | 122, 108, 106 | 14.3, 9.5, 9.6 | 57, 20, 20 |
| C, new, `--secure` | 0.26, 0.04, 0.04 | 103, 107, 108 | 148, 132, 165 | 125, 124, 158 | 13.8, 13.1, 13.7 | 35, 37, 38 |

## failover.json

The whole file ran on B. The baseline, 8525fb3, [falls behind at full load](baseline.md), so on C each commit's own bench played it at `--scale 0.25`. To save time that was shortened: 8 s of warm-up, and 53 s with faults of 5 s at 6, 19, 32 and 45 s.

| | 0.4.0 | new | baseline, short | new, short |
| --- | --- | --- | --- | --- |
| stolen | 0.22, 0.01, 0.01 | 0.03, 0.01, 0.31 | 0.14, 0.06, 0.32 | 0.01 each |
| longest append wait: silent | 158, 120, 89 | 186, 99, 355 | 352, 362, 342 | 39, 34, 38 |
| leader frozen | 296, 125, 137 | 146, 126, 120 | 352, 324, 317 | 38, 41, 39 |
| SIGKILL | 226, 376, 353 | 127, 103, 275 | 130, 142, 142 | 40, 47, 46 |
| SIGTERM | 810, 75, 73 | 173, 100, 155 | 137, 162, 148 | 17, 22, 21 |
| the whole run | 1,144, 376, 353 | 300, 255, 355 | 352, 362, 342 | 40, 47, 46 |
| longest delivery wait: silent | 189, 163, 142 | 241, 117, 770 | | 128, 45, 101 |
| calm p50 | 24.7, 13.8, 14.3 | 15.9, 15.3, 16.1 | 3.3, 3.3, 3.5 | 5.2, 4.7, 5.8 |
| calm p99 | 579, 35, 39 | 64, 99, 61 | 16.5, 9.7, 11.5 | 8.8, 8.1, 9.3 |
| calm p99.9 | 851, 56, 53 | 111, 197, 86 | 36, 25, 30 | 11, 10, 12 |
| changes of epoch in the faults | 1,196, 1,189, 1,147 | 1,493, 1,431, 1,460 | | |
| calm changes of epoch | 118, 243, 273 | 110, 143, 150 | 0, 0, 0 | 6, 4, 6 |
| server cores | 10.9, 10.8, 10.8 | 10.7, 10.8, 10.6 | 15.8, 15.5, 15.8 | 3.9, 4.0, 4.2 |
| resident memory, GB | 4.4, 4.7, 4.8 | 10.1, 11.1, 10.3 | 0.8 each | 2.1 each |

**The short run's gain doesn't hold in the long one,** and memory has doubled. Neither was traced. Packing and its mapped files are the first guess, since silent.json ends before they begin, and has 2.8 GB in both builds. 0.4.0's bad run was its machine's first long one. The pages' aims are 0.4.0's medians times 0.45, or 0.35 for the p99 and 0.8 for cores.

## Beside etcd and NATS

These ran on C, with at most 0.3 cores stolen. Round 2 was `rivals compare`, and is in docs/comparison/results.json, rounded to five digits. The others were `rivals run` with the same times, and seeds 5103 and 5105. A cell is the append p99 / the highest other p99.

| | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| Tideline, 50% | 25 / 26 | 14 / 15 | 18 / 19 |
| Tideline, 100% (the generator's own lag) | 158 / 162 (139) | 109 / 113 (90) | 135 / 138 (117) |
| etcd, 10% | 26 / 41 | 26 / 42 | 25 / 37 |
| etcd, 15% | fell behind | fell behind | fell behind |
| NATS, 5% | 153 / 167 | 22 / 30 | |
| NATS, 10% | 77 / 144 | 82 / 148 | 52 / 71 |
| NATS, 15% | | | 316 / 657 |
| frozen: Tideline's longest wait; leases lost | 47; 0 | 33; 0 | 44; 0 |
| etcd | 1,332; 0 | 1,747; 0 | 1,978; 7 |
| NATS | 5,762; 1 | 5,258; 0 | 7,379; 0 |

The sweep that this replaces, at 091f70f on an Intel machine, had Tideline hold 100% with a p99 of 87 ms, and a p50 of 1.2 ms at 5%, where it is now 5.0. etcd's p50 at 5% went from 3.3 to 5.4 ms, so the machine explains only a part.

## The floor

On C, with at most 0.21 cores stolen.

| | µs of CPU an append | p50 | p99 |
| --- | --- | --- | --- |
| the floor | 31.2, 31.3, 31.4 | 13.1, 16.7, 11.9 | 29.5, 38.1, 26.9 |
| Tideline | 65.4, 65.7, 60.6 | 8.4, 8.9, 7.6 | 18.3, 20.4, 15.6 |

## Not measured

Time ran out before groups, values and locks, calm.json, `--balancer`, `--api grpc`, hiccups.json and noisy.json. [The earlier figures](the-last-figures.md) have most of them.
