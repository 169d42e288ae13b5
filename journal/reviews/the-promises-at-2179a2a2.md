# The promises at 2179a2a2, checked from outside

An independent tester had half an hour to repeat part of [the check at ac492701](the-promises-at-ac492701.md). It ran 12 of the outside checker's 33 schedules at their own rates, its `commands`, and 48 of the bugs' scripts. The schedules made 31 minutes of load, with 111 faults and 1.7 million acknowledged appends.

**No schedule lost an acknowledged write, gave a wrong read or watch, or ended a lease early.** 10 passed. `processes` and `groups`, which passed at ac492701, failed on time bounds while their nodes were starved. No regression was shown.

## The runs

Two ran at once, on seven cores. The checker is that of the last check, whose record explains *load* and *starved*. Until `groups` had nearly ended, the scripts shared those cores, up to four at a time, and so did builds.

| run | load | starved | seconds | faults | acknowledged appends | result |
| --- | --- | --- | --- | --- | --- | --- |
| zone | 71 to 764 | 451 | 124 | 3 | 73,630 | passed |
| processes | 71 to 326 | 525 | 285 | 19 | 294,917 | **failed**: L4-serve 12 of 34,006 |
| disks | 764 to 217 | 563 | 237 | 12 | 263,199 | passed |
| groups | 326 to 109 | 389 | 215 | 22 | 86,993 | **failed**: L1-dead 4 of 2,160, L1-late 1 of 92, L4-serve 4 of 23,739 |
| storm | 217 to 90 | 370 | 228 | 7 | 254,114 | passed |
| archive | 109 to 65 | 304 | 192 | 11 | 222,548 | passed |
| `commands` | 90 to 71 | | | | | 89 of 89 held |
| repair | 59 to 64 | 236 | 192 | 13 | 112,873 | passed |
| trim | 56 to 66 | 274 | 153 | 12 | 185,156 | passed |
| dead | 62 to 46 | 152 | 149 | 4 | 103,790 | passed |
| detour | 56 to 60 | 160 | 38 | 6 | 18,398 | passed |
| rack | 60 to 60 | 148 | 29 | 1 | 32,223 | passed |
| one-client | 60 to 53 | 180 | 25 | 1 | 28,813 | passed |

These runs were made to trace the two failures, after the scripts and builds had ended. None replaces a failed one.

| run | load | starved | seconds | faults | acknowledged appends | result |
| --- | --- | --- | --- | --- | --- | --- |
| groups, a second time | 65 to 63 | 166 | 135 | 22 | 61,767 | passed |
| groups, on ac492701 | 71 to 59 | 226 | 153 | 22 | 68,041 | passed |
| four throttles of up to 2 s | 63 to 61 | 259 | 28 | 4 | 33,154 | passed |
| the same, on ac492701 | 61 to 56 | 182 | 40 | 4 | 49,950 | passed |
| three throttles of 7 s | 66 to 62 | 198 | 51 | 3 | 62,763 | passed |
| the same, on ac492701 | 64 to 56 | 198 | 42 | 3 | 50,653 | passed |

## Each failure

| failure | cause | evidence |
| --- | --- | --- |
| processes, L4-serve: 12 appends waited over 5 s, one of them 8.2 s, while a node was throttled for 7 s | Likely starvation; see [the open bug about busy machines](../bugs/reacting-lengthens-waits.md) | Within 0.4 s all nodes logged it as `short of CPU` with `relieved=false`, and it kept its shards. A slow node is relieved only if no other is busy. The packages `health`, `detector` and `placement` are unchanged since ac492701. On quieter cores, such throttles made waits of up to 1.0 s, and up to 2.1 s on ac492701. The two commits were not compared on starved cores. |
| groups, in the third rolling restart: four appends waited over 5 s, one of them 6.9 s. Three leases were marked and one went late, by up to 5.6 s | Very likely starvation, which the tester caused | It was building ac492701 on those cores in just those seconds. A thread waited for a core for 927 ms of a second, and nodes logged `holding expiry` for `paused` and `no_quorum`, and `rationing appends`. |
| groups, L1-dead: one more lease was marked 3.2 s after its TTL, where the checker allows 3 s | Likely starvation | It fell in the first rolling restart. One node logged `no_quorum`, and another took a running node for silent. It wasn't proved that the first was that shard's writer. |

## The scripts

Each ran once, and each exit is [as at ac492701](the-scripts-at-ac492701.md).

| set | scripts | exit 0 | the others |
| --- | --- | --- | --- |
| disks | 17 | 16 | `disk-put-back-loses-its-checkpoints` exits 1, with 48 of 100 values before `confirm-recovery`. Its adapted copy finds all 100. |
| recovery | 17 | 14 | `recover-above-forgets-heads` and `K15-two-holders-after-recover` exit 2, at the same refusals as before. `K25-old-clients-cursor-repeats-events` exits 1, and is [open](../bugs/old-clients-cursor-repeats-events.md). |
| archive | 14 | 14 | |
| the last check's adapted copies for these sets | 5 | 5 | |

## Not run

- The schedules `blips`, `bucket`, `calm`, `clients`, `flips`, `flips-trim`, `herd`, `minority`, `minority-long`, `narrow`, `overloaded`, `packs`, `partitions`, `rack-third`, `random`, `ring`, `six-clients`, `split`, `starved`, `tls`, `two-links`. So no schedule had TLS or S3, or restored a backup.
- `doctor`, the upgrade under faults, `promises.py`, the other 98 scripts, and the scripts' controls.
- Many of the checker's backups failed, and so went unchecked: 14 in `processes`, which checked one. Of 66 in all the runs, 47 lost their node, 18 met its limit of 30 s, and one met the run's end.
