# The promises at ac492701, checked from outside

An independent tester ran all 33 schedules of the outside checker at their own rates, with its `commands` and `doctor`. The schedules made 79 minutes of load, with 256 faults and 4.3 million acknowledged appends. Each node was a process with its own network namespace and ext4 file system.

**No run lost an acknowledged write, gave a wrong read or watch, or ended a lease early.** 29 schedules passed, and so did `commands`. `doctor` caught 104 of 104. Four schedules failed: three on time bounds, and one on marks where an expiry was due. One further run found a new bug, by which deleted events stay too long in an archive.

## The runs

Three or four ran at once, each on its own cores, while CI and other work shared the machine's 32. *Load* is the machine's load average at a run's start and end. *Starved* is how many milliseconds of a second a node's most starved thread waited for a core, at the median. So these runs say nothing about speed, beyond the checker's bounds.

| run | cores | load | starved | seconds | faults | acknowledged appends | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| trim | 4 | 152 to 261 | 445 | 158 | 12 | 177,761 | passed |
| disks | 4 | 152 to 269 | 437 | 183 | 12 | 210,533 | passed |
| repair | 4 | 152 to 268 | 266 | 197 | 20 | 113,690 | passed |
| storm | 4 | 261 to 312 | 446 | 207 | 6 | 231,827 | passed |
| archive | 4 | 268 to 316 | 453 | 185 | 11 | 204,836 | passed |
| tls | 4 | 312 to 267 | 558 | 288 | 16 | 309,949 | **failed**: D-linger 16 of 806 |
| packs | 4 | 269 to 267 | 587 | 442 | 12 | 482,840 | passed |
| bucket | 4 | 316 to 258 | 543 | 258 | 8 | 292,804 | passed |
| processes | 4 | 267 to 222 | 474 | 250 | 19 | 256,191 | passed |
| random | 4 | 267 to 213 | 442 | 262 | 27 | 298,918 | passed |
| herd | 4 | 213 to 181 | 363 | 82 | 2 | 39,684 | passed |
| partitions | 4 | 258 to 187 | 367 | 351 | 17 | 409,411 | **failed**: L4-serve 5 of 79,073 |
| flips-trim | 3 | 181 to 213 | 391 | 135 | 6 | 77,302 | passed |
| `commands` | 3 | 213 to 206 | | | | | 89 of 89 held |
| flips | 3 | 190 to 206 | 316 | 160 | 4 | 93,049 | passed |
| groups | 3 | 190 to 203 | 370 | 163 | 22 | 68,398 | passed |
| narrow | 3 | 213 to 231 | 408 | 81 | 3 | 89,532 | passed |
| clients | 3 | 203 to 224 | 389 | 75 | 4 | 86,172 | passed |
| starved | 3 | 206 to 215 | 612 | 130 | 4 | 96,764 | passed |
| overloaded | 3 | 206 to 218 | 663 | 105 | 4 | 189,406 | passed |
| ring | 3 | 218 to 232 | 377 | 51 | 1 | 32,604 | passed |
| split | 3 | 231 to 240 | 223 | 147 | 2 | 21,384 | passed |
| two-links | 3 | 215 to 240 | 455 | 93 | 19 | 30,578 | passed |
| detour | 3 | 232 to 238 | 336 | 41 | 6 | 17,913 | passed |
| blips | 3 | 232 to 237 | 414 | 117 | 6 | 48,065 | passed |
| minority-long | 3 | 238 to 221 | 237 | 72 | 1 | 19,109 | passed |
| zone | 3 | 240 to 196 | 492 | 129 | 3 | 75,025 | **failed**: L1-dead 1 of 1,939 |
| dead | 3 | 240 to 198 | 483 | 164 | 4 | 97,779 | **failed**: L1-dead 1 of 2,623 |
| minority | 3 | 221 to 199 | 443 | 60 | 1 | 65,359 | passed |
| one-client | 3 | 196 to 201 | 371 | 29 | 1 | 29,233 | passed |
| six-clients | 3 | 198 to 191 | 384 | 30 | 1 | 30,822 | passed |
| rack | 3 | 199 to 191 | 342 | 29 | 1 | 30,389 | passed |
| rack-third | 3 | 201 to 190 | 432 | 42 | 1 | 44,277 | passed |
| calm | 3 | 191 to 172 | 520 | 49 | 0 | 54,595 | passed |

These runs were made for `doctor`, to trace a failure, or to follow a lead. None replaces a failed one.

| run | cores | load | starved | seconds | faults | acknowledged appends | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the record for `doctor` (`-more @calm`) | 4 | 222 to 213 | 506 | 52 | 0 | 56,866 | passed |
| a second record for `doctor`, twice as long, at 600 a second | 3 | 224 to 232 | 415 | 79 | 0 | 50,248 | passed |
| tls, at 300 a second | 3 | 237 to 153 | 510 | 256 | 16 | 75,652 | **failed**: D-linger 1 of 739 |
| shatter, then lossy five times, at 300 a second | 3 | 191 to 150 | 415 | 135 | 6 | 43,332 | passed |
| upgrade from a2e46cfa, with 75 s of rest | 3 | 190 to 111 | 295 | 127 | 20 | 23,127 | **failed**: D-purge 1 of 2,873 |
| zone, on five cores | 5 | 108 to 119 | 314 | 122 | 3 | 78,241 | passed |
| dead, on four cores | 4 | 108 to 113 | 407 | 152 | 4 | 94,467 | passed |

`doctor` stopped on the first record, after 54 cases that it caught: by chance no lease there suited the next case. On the second it caught 104 of 104, and judged all 13 stories of L1-dead rightly.

## Each failure

| failure | cause | evidence |
| --- | --- | --- |
| tls, D-linger: leases with a linger of 0 were marked before they expired | Very likely starvation, and [an open bug](../bugs/handshakes-stop-all-expiry.md) | A node that is behind on handshakes marks on time and holds expiries, as guarantees.md says. Nodes logged `holding expiry reason=overloaded` in the 11 s before 13 of the 16 marks, and before the one at the lower rate. For the other three they show nothing. No mark was early, and no run without TLS had one. |
| partitions, L4-serve: five appends waited over 5 s, one of them 7.7 s, while a node lost packets | Likely starvation; see [the open bug about busy machines](../bugs/reacting-lengthens-waits.md) | The others took the node for short of CPU, and didn't relieve it. After 10 s they found its network slow, and did. At a quarter of the rate, five such faults made no append wait over 1.5 s. A later run failed at this step on cores of its own, through [another bug](../bugs/lossy-node-keeps-recently-moved-shards.md), which may have had a part here too. |
| zone and dead, L1-dead: one lease in each was marked 3.5 and 3.3 s after its TTL, where the checker allows 3 s | Likely starvation | Both fell just after killed nodes returned. Nodes logged `holding expiry reason=no_quorum` in those seconds, which stops a writer's time and earns a grace, as promise 40 allows. It wasn't proved that they were those shards' writers. Both schedules passed with more cores. |
| upgrade, D-purge: a removed event was still in the archive 156 s later, with `--pack-after 3s` | **The product: [a new bug](../bugs/killed-upload-keeps-deleted-events.md)** | It was in an upload's temporary file. An archive in a directory removes those only after ten minutes, whatever `--pack-after` is. A script that kills a node in an upload showed it twice in two runs, and once at a2e46cfa. It passed without the kill. No reader sees those events, and ten minutes are within the default's two hours. |

**The lead.** An earlier upgrade on starved cores had ended with three abandoned leases that had not expired, after 25 s of rest. With the same seed and 75 s of rest, all 168 expired, the latest 65 s after its TTL, through many restarts. So did all 234 in a rehearsal at 070f16e1. That fits a hold that outlasted the shorter rest. The earlier record is gone, so it is not proved.

## How the checker differed

It was written for a2e46cfa. No bound, rate or seed of a schedule was changed.

- **Backups ask for `format: 4`.** Without it each was refused in silence, so D-backup checked nothing. Only `doctor` showed that. A backup that fails now says why: 69 lost their node, and 84 met the checker's limit of 30 s. One takes about a thousand reads in turn, which is slow on starved cores. 82 were completed and checked.
- **D-stream-gap reads on after an empty page** that says that there is more, which the API allows. An event, or an end without an error, still fails it. No counted run met such a page.
- **After `vouch`, it runs `confirm-recovery --yes`** if status shows `records_left_out`, as the changelog says. A rehearsal needed that, and no counted run did.
- `commands` keeps each answer, so that one can see why a call was refused.
- JSON stayed strict. Only the upgrade used a second copy, built with a2e46cfa's client, which ignores unknown fields, asks for the old backups, and has steps that swap a node's release.

## The promises

The numbers are those of the list at a2e46cfa. "Held" means that its checks were used and never failed. Clock jumps and delayed messages were not tried.

| promises | verdict |
| --- | --- |
| 1 to 15, 17, 19 to 26, 28 to 32, 34 to 36, 39, 42, 45 to 50, 55, 57, 59, 64, 75 to 77, 80, 82 to 86, 90, 91, 93, 99, 102 to 104 | Held. |
| 16, 18, 27, 33, 37, 38, 41, 43, 51 to 54, 58, 60 to 63, 65 to 67, 69 to 74, 78, 79, 81, 87 to 89, 94 to 96, 101, 114, 119, 135 | Held in the parts that the checker tries. It doesn't try the exceptions that the known issues list. |
| 40 | Its check failed for two leases, by at most 0.5 s, on starved cores. Under TLS, 17 leases with a linger of 0 were marked before they expired. See above. |
| 44 | Broken once, under packet loss on starved cores, by waits of up to 7.7 s. Held in every other fault. |
| 92 | Held in the archive schedule. **Broken** in the upgrade, by the temporary file. |
| 56, 68, and the rest from 97 on | Not checked, or only in passing. |
