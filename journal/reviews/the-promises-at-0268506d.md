# The promises from 0268506d on, checked from outside

An independent tester ran all 34 schedules of the outside checker with new seeds, and added timers, long tasks, relays, `undrain`, xDS and upgrades from 0.4.0 to it. Each node was a process with its own network namespace and ext4 file system.

**No run lost an acknowledged write, gave a wrong read or watch, or ended a lease early.** The runs found two bugs:

- A member that left through a frozen relay repeated a handled event (promise 78). That is fixed: at 7b64a4ec none of 24 did.
- [After a restart, appends beyond a rate hold up their client's others](../bugs/restart-holds-appends-behind-a-rate.md) (promise 89). That is open.

One thing was not traced: a node exited 6.0 s after SIGTERM, having handed over within 0.5 s, where the manual says 5 s. Two more stops took about as long.

`doctor` caught 105 of 105 falsified records. `make audit` passed at d7e2af9a, with seed 8270.

## The promises

The numbers are those of [the checklist](../../docs/contributing/promises.md), which includes the five that Tideline was built to. "Held" means that the checks were used and none failed.

| promises | checked by | verdict |
| --- | --- | --- |
| 1 to 35: bad disks, writes, epochs, reads, watches, early expiry. They include skips, agreed takeovers and watches' standbys. | Every schedule, and the audit | Held, but 32 [broke once in a later run](#twelve-runs-on-the-final-code). |
| 36 to 39, 41, 42: live holders | The schedules of minorities, racks and outages | Held, but for [the open bug](../bugs/holder-cut-off-with-a-node-loses-its-lock.md). |
| 40: dead holders | Every schedule | Two runs failed on busy cores: `packs` and `tls`, below. |
| 44 to 55, 57 to 61: progress, status, herds | The schedules | Held. In the soak, a Go append waited at most 354 ms in 50 of 51 kills, stops, pauses, cuts and power cuts of one node, and once 1.2 s. |
| 43, 62 to 74: commands, losses, limits, tokens | `commands`, `tls`, the soak, the scripts | Held in the parts tried. |
| 75 to 83: groups, locks, values | The runs with `-more` | 78 broke once, with a relay. The rest held. |
| 84 to 94: streams, namespaces, the archive | The runs with `-trims` or an archive | 89's "at once" breaks after a restart. The rest held. |
| 95: wrong clocks | `clocks`, with steps of up to 20 years | Held. |
| 139, 140: upgrades | Four runs under faults: one with 0.4.0's Go client, two with a step back, and one with relays in an overload | Held. |
| 157, 158, 160: long tasks, drains, retries | Members with three slots, in the runs with `-fresh` | Held. Streams were lent, but 156's 50 ms was not timed. |
| 162 to 169: timers | The same runs | Held. 165's 50 ms was not timed. Four runs also searched the disks for deleted timers, and found none. Before that fix, the search found some. |
| `undrain` | While a node fails | Held. |
| A standby zone, and 172 | 15 promotions under load | Nothing acknowledged before a stated bound was lost, and no offset was reused. See below. |
| A deletion calls off a quota's trim | A script with faults | 0 of 68 deletions were followed by a trim, against 3 of 25 before the fix. |
| A quota that trims, beside steady deletions | Restarts or crashes without a pause | Use peaked 8 to 11 s of inflow above the quota in 3 runs, and 7 s in one before that fix. Deletions waited up to 3.6 s. |
| xDS | Four runs of faults, and one of a freeze, `recover` and a restore | No list was empty, short or too stale. Envoy was not run. |
| 56, 159, 161, 170, 171, and most of 96 to 155 | | Not checked, or only by single scripts. |

## The runs

Two or three ran at once, each on its own cores. *Starved* is how many milliseconds of a second a node's most starved thread waited for a core, at the median. Three cores are too few for the heaviest schedules, and over 300 says little about time. Only two of these ran on 3a736601, which has the last changes to the product. [Twelve more](#twelve-runs-on-the-final-code) followed.

| run | commit | seed | cores | starved | seconds | faults | acknowledged appends | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| commands | 0268506d |  | 3 |  |  |  |  | **failed**: 1 of 89 |
| doctor | 0268506d |  | 3 | 169 | 79 | 0 | 55,567 | passed |
| packs | 0268506d | 8211 | 3 | 388 | 181 | 12 | 204,301 | **failed**: L1-dead 1 of 268, L1-late 2 of 156 |
| fresh | 0268506d | 8250 | 3 | 262 | 140 | 16 | 48,309 | **failed**: P1d 104 of 192,458, D-group-repeat 1 of 130, D-timer-once 64 of 3,209 |
| archive | 0268506d | 8212 | 3 | 403 | 198 | 11 | 227,312 | **failed**: D-restore 32 of 34 |
| upgrade | 0268506d | 8251 | 3 | 276 | 213 | 22 | 86,547 | **failed**: P1d 48 of 339,238, D-timer-once 21 of 1,465 |
| processes | 0268506d | 8213 | 3 | 199 | 175 | 19 | 204,448 | passed |
| upgrade, with the old client and TLS | 0268506d | 8252 | 3 | 282 | 182 | 21 | 79,214 | passed |
| disks | 0268506d | 8216 | 3 | 262 | 125 | 12 | 151,188 | passed |
| partitions | 0268506d | 8215 | 3 | 275 | 330 | 17 | 396,356 | passed |
| storm | 0268506d | 8217 | 3 | 238 | 209 | 8 | 238,935 | passed |
| random | 0268506d | 8218 | 3 | 299 | 265 | 28 | 294,844 | passed |
| groups | 0268506d | 8220 | 3 | 280 | 140 | 22 | 59,692 | passed |
| trim | 0268506d | 8221 | 3 | 275 | 131 | 12 | 157,352 | passed |
| flips-trim | 0268506d | 8222 | 3 | 160 | 107 | 6 | 66,947 | passed |
| flips | 0268506d | 8224 | 3 | 175 | 156 | 4 | 96,749 | passed |
| repair | 0268506d | 8223 | 3 | 229 | 207 | 18 | 122,228 | passed |
| dead | 406dc8d7 | 8225 | 3 | 187 | 139 | 4 | 96,677 | passed |
| zone | 406dc8d7 | 8226 | 3 | 219 | 109 | 3 | 72,822 | passed |
| narrow | 406dc8d7 | 8227 | 3 | 151 | 69 | 3 | 77,476 | passed |
| clients | 406dc8d7 | 8228 | 3 | 182 | 71 | 4 | 86,650 | passed |
| soak | 0268506d | 8201 | 4 | 182 | 1874 | 176 | 729,798 | passed |
| overloaded | 406dc8d7 | 8230 | 3 | 590 | 94 | 4 | 172,700 | passed |
| starved | 406dc8d7 | 8229 | 3 | 351 | 134 | 4 | 106,282 | passed |
| blips | 406dc8d7 | 8231 | 3 | 172 | 107 | 6 | 50,212 | passed |
| timers and their erasure | 11153a87 | 8260 | 4 | 148 | 147 | 15 | 53,360 | passed |
| split | 406dc8d7 | 8232 | 3 | 72 | 143 | 2 | 24,773 | passed |
| two-links | 406dc8d7 | 8233 | 3 | 172 | 92 | 19 | 37,720 | **failed**: L3 25 of 25 |
| detour | 406dc8d7 | 8234 | 3 | 148 | 35 | 6 | 16,935 | passed |
| ring | 406dc8d7 | 8235 | 3 | 227 | 52 | 1 | 35,655 | passed |
| minority-long | 406dc8d7 | 8236 | 3 | 97 | 74 | 1 | 22,262 | passed |
| one-client | 406dc8d7 | 8238 | 3 | 159 | 27 | 1 | 31,647 | passed |
| minority | 406dc8d7 | 8237 | 3 | 207 | 65 | 1 | 78,696 | passed |
| packs with `-fresh`, at 400 a second | ce245ad7 | 8261 | 4 | 185 | 178 | 12 | 80,907 | passed |
| six-clients | 406dc8d7 | 8239 | 3 | 130 | 26 | 1 | 29,509 | passed |
| rack | 406dc8d7 | 8240 | 3 | 156 | 26 | 1 | 28,819 | passed |
| rack-third | 406dc8d7 | 8241 | 3 | 177 | 45 | 1 | 52,475 | passed |
| calm | 406dc8d7 | 8242 | 3 | 219 | 44 | 0 | 55,227 | passed |
| tls | 406dc8d7 | 8214 | 4 | 279 | 184 | 16 | 212,367 | **failed**: D-linger 1 of 738 |
| herd | d7e2af9a | 8243 | 4 | 87 | 79 | 2 | 43,837 | passed |
| bucket | d7e2af9a | 8219 | 4 | 340 | 216 | 8 | 256,456 | **failed**: L4-group 1012 of 229,139 |
| xds | d7e2af9a | 8271 | 3 | 139 | 174 | 15 | 62,651 | passed |
| clocks | d7e2af9a | 8272 | 3 | 306 | 227 | 12 | 78,543 | passed |
| archive with `-fresh` and xDS, at 400 a second | fb24bcf4 | 8273 | 4 | 256 | 175 | 11 | 76,685 | passed |
| commands, mended | d7e2af9a |  | 3 |  |  |  |  | passed |
| upgrade with relays | fb24bcf4 | 8274 | 4 | 174 | 185 | 21 | 66,506 | passed |
| everything on, with relays and xDS | 3a736601 | 8282 | 5 | 124 | 120 | 13 | 55,060 | passed |
| upgrade with relays, in an overload | 3a736601 | 8281 | 5 | 160 | 135 | 10 | 149,493 | passed |
| processes, again | 7b64a4ec | 59562602 | 5 | 88 | 177 | 19 | 148,296 | passed |
| packs, again | 7b64a4ec | 59562603 | 5 | 151 | 166 | 12 | 93,784 | passed |
| fresh, again | 7b64a4ec | 59562601 | 5 | 104 | 167 | 16 | 77,955 | passed |

| failure | cause | evidence |
| --- | --- | --- |
| `commands`, and two first runs that are not listed | The checker | It replaced things without naming them, which is now refused. It gives `force` or `only_forwards`. |
| `packs`: a lock of 1 s lapsed 3.6 s late | Probably starvation | In those seconds a node logged stalls of up to 137 ms, and held expiry for `paused` and `no_quorum`. It wasn't shown to be that shard's writer. |
| `fresh`, `upgrade`: P1d, D-timer-once | The new checks | They took `stream_deleted` for a timer's event, and didn't know their own group. |
| `fresh`: D-group-repeat | **The product** | A script showed it for 2 of 24 members with a relay, and for none of 24 without. |
| `archive`: D-restore | The checker | It didn't run `archive finish`, so each shard ended in a loss, as promise 93 says. All 32 had as many events as before. |
| `two-links`: L3 | The checker | A prefix watch resumed after 7 of its 32 snapshots, and got the others as resyncs. `Watcher.Cursor` says so, and the check now allows just that. |
| `tls`: a lease with a linger of 0 was marked | Probably [the open bug](../bugs/handshakes-stop-all-expiry.md) | Three nodes had logged `overloaded` 3 s before, as clients returned from a power cut. |
| `bucket`: L4-group | Too short a rest | One busy stream, of which every 37th event fails twice, was catching up at about 100 events a second when the run ended. |
| Three promotions | The script | One stopped reading at the loss. Two counted a timer twice. When that recurred with more detail, all four first copies were unsure, which promise 172 allows. |
| Two runs of the quota beside crashes | The script's own limit of 8 s | No promise covers a cluster that is never well. Longer runs showed no growth. |

## The scripts of earlier bugs

All 167 ran, most at 0268506d on shared cores, without their controls. The 72 about disks, backups, the archive, recovery and readers ran again at fb24bcf4, and passed.

| scripts | outcome |
| --- | --- |
| 138 | Passed at the first run. Some had been given `force` or `confirm-recovery` beforehand. |
| 18 | Passed once adapted: to `force`, `confirm-recovery`, a multiple of the shards, 0.4.0 as the old client, a standby's connection, or the marks of origin that are gone. |
| 3 | No longer apply: 0.2.0's client and a lock's setuid command are refused, and nginx's file is gone. |
| 4 | Show limits that the promises state: K12 (53), K19 (43), K31 (11), K38 (38). |
| 3 | Show open bugs: K37, K48, and `deletions-run-out`. |
| 1 | **Not traced.** Behind HAProxy, 3 of TypeScript's 100 locks were lost to a frozen node, on three cores. Two runs on six lost none. [It did so before](the-scripts-at-ac492701.md#locks-behind-haproxy). |

## Changed tests

| change | verdict |
| --- | --- |
| `shardmap/skips_test.go` | **Weaker.** Its new tests overwrote `TestAnUpgradeLowersNoBaseThatHasPassedASkip`. That is back, and passes. No other test has gone since 081193fc, but for one that was renamed. |
| `engine_test.go` | As strict. It keeps every fault, and adds signals, timers and a restore. |
| `refused_calls_test.go`, `lab/audit/load.go`, the two tests of backup formats | As strict. They add cases, or follow the newest format. |
| `handover_faults_test.go`, `salvage_test.go`, `balance_test.go`, `hub_test.go` | As strict. They follow new signatures and offsets, with the same assertions. |
| `lab/sim/check/saved.go` | As strict. What it excuses for timers, `timers.go` judges. |
| The audit's excuse for a tie | Weaker, and right: the guarantees hold expiry then. It can't apply to the default five nodes. |
| The two fixes of e7058707 | Right by reading. Each one's test fails without them. |
| `lab/sim/check/quotas.go`, and five stories that need their heuristics again | Stricter. |
| `lab/sim/probation.go` | Weaker by one doubling, and right: `Backoff` counts a first slow writer so. |
| `catastrophe.go` confirms `records_left_out` that came before the loss | Slightly weaker, and right. The checks of losses were on until then. |
| `TestAnOldEpochTakesLittleMemory` | As strict for each epoch, and weaker by about 2.5 MB for fixed buffers. |
| `lab/sim/check/removed.go` | Weaker, and right: it lets a timer's changes go only where its stream's events may. |

## Twelve runs on the final code

A second independent tester ran these at 3cbe64a0, whose product differs from 3a736601 by one comment. Six ran at once, on five or six cores each, and none was repeated. **Eleven passed, and one failed on a time. None lost a write or gave a wrong answer.**

| run | seed | starved | seconds | faults | acknowledged appends | result |
| --- | --- | --- | --- | --- | --- | --- |
| partitions | 59852411 | 90 | 335 | 17 | 210,681 | passed |
| tls | 59852410 | 151 | 223 | 16 | 106,928 | **failed**: L-pulse 1 of 8,960 |
| upgrade | 59852409 | 140 | 259 | 21 | 93,938 | passed |
| archive | 59852408 | 190 | 227 | 11 | 98,729 | passed |
| packs | 59852407 | 111 | 182 | 12 | 77,688 | passed |
| random | 59852406 | 62 | 242 | 26 | 181,019 | passed |
| processes | 59852405 | 46 | 195 | 19 | 146,289 | passed |
| groups | 59852404 | 80 | 145 | 22 | 54,334 | passed |
| fresh | 59852403 | 116 | 185 | 16 | 67,096 | passed |
| disks | 59852402 | 50 | 162 | 12 | 127,737 | passed |
| trim | 59852401 | 71 | 147 | 12 | 112,874 | passed |
| dead | 59852400 | 50 | 168 | 4 | 106,893 | passed |

**In `tls`, promise 32 broke once.** A gRPC watch of a service resumed 8 s after the last fault had healed, got two progress marks, and then nothing for 5 s. It called again, and had missed no event. The shard's other watchers kept their marks, and the node logged no stall above 21 ms meanwhile. Six watches of other shards had gaps of 2.6 to 4.1 s at about that time. So it is probably the product. The cause was not found. One lead, from reading: `Session.Close` moves the last session into the closed one's place, where it can miss a round of `MarkProgress`. One missed round explains 4 s, but not 5.

### The change to the test of going back

ba1a49c7 changed `TestNodesGoBackToTheLastReleaseOnlyUntilTheUpgradeIsFinished`, after a failure in which only the leader refused 0.4.0. The verdict, by reading only, is **weaker, and right**. The assertion is the same, but the test no longer goes back before most nodes have saved that the raise is committed. Its new comment is not exact: a node also saves that by itself, after about a second (`SaveCommitAfter`).

**The failure hid no fault.** A 0.4.0 node that starts after `upgrade finish` has returned may stay up and wait, instead of exiting with the reason. But it can't serve a shard:

- A restarted node is a replica of no open epoch, so it takes no write and answers no read from its own copy until the map gives it a new one.
- Most voters have synced the raise, so any leader has it, and commits it before any new epoch.
- 0.4.0 checks each map's version before it uses that map, and exits at version 4.

This test no longer covers that wait.
