# The long runs, after the fixes

These were made within 75 minutes on one machine of 32 cores, which other work kept at a load average of 160 to 1,200. So they check answers, and not speed.

| run | commit | result |
| --- | --- | --- |
| 50,000 new seeds: 49,000 from 194140127001, and 1,000 from 88203524318 | see below | **10 failed.** All are traced and mended. |
| 1,500 seeds that all have `--max-bytes` | 1a79498's change on 61af8a7 | One failed, [in the checker](../bugs/checker-missed-an-early-repeat.md). |
| `make heuristics` | 272d62b | 124 were caught, and [one was unguarded](../bugs/routes-at-once-unguarded.md). That one is caught now. |
| `make chaos`, twice 14 minutes | 272d62b | All 22 seeds passed, with 438 faults. Of 1,110,863 appends, 183 were not acknowledged, in a seed where full disks may refuse them. |
| the audit: plain, `-tls`, `-zones`, `-nodes 3`, `-retention 15s` and `-loss`, with seeds 3401 to 3406 | 272d62b | Every promise was kept, and every lie caught. |
| the audit, plain and `-loss`, and two seeds of chaos | bfa3a1e | All passed. |
| `make sim-long` | 272d62b | Nothing grew. Under a limit on bytes it **failed**: [a stand-in stayed beyond its limit](../bugs/stand-in-beyond-its-limit.md). That half passes with the fix. |
| `make sim-flap` | 272d62b | Passed. |
| `make sim-noisy` | 272d62b | **One of six clusters missed a target**, by 3 ms. See below. |
| `make sweep` | 272d62b | **6 of 39 cells failed.** See below. |
| `make fuzz` | 272d62b | All 18 fuzzers passed, for 10 s each. |
| `make sim-cuts` | 272d62b | All 4,096 patterns passed. |

## The seeds

The code changed meanwhile, and each batch took what was newest.

| commit | seeds | failures |
| --- | --- | --- |
| 272d62b | 12,000 | 194140134245: [a repaired page passed for new](../bugs/repaired-page-passes-for-new.md). |
| 1a79498 | 4,000 | 194140141579 and 194140141765, both in the checker: [an early repeat](../bugs/checker-missed-an-early-repeat.md), and [a late departure](../bugs/checker-missed-a-late-departure.md). |
| 5f6b1ea | 10,000 | 194140150371: [a live lease was lost](../bugs/renewals-lost-in-breaking-channels.md). |
| 944c17f | 6,000 | 194140157099: [a hold was told late](../bugs/hold-told-late-after-its-verdict.md). |
| 1e3792c, or its change on fdb7804 | 4,000 | 194140160197: that late hold again. 194140159272, 194140160618 and 194140162057: [the first fix for the lost lease](../bugs/renewals-lost-in-breaking-channels.md) held dead leases after a planned restart. |
| 22aea79 | 13,000 | 194140175487: [a live lease was lost](../bugs/renewals-dropped-once-at-each-gateway.md), by a holder that went from gateway to gateway. |
| 07a3f62 | 1,000 | None. |

6,000 more were played with the fix for that last lease. Two broke L1, and do so at 07a3f62 too.

| commit | seeds | failures |
| --- | --- | --- |
| 9d0251a's change on 07a3f62 | 2,000 | 624032392782: [a full leader deposed its successor](../bugs/full-follower-was-no-fault.md). |
| 6a0654c | 4,000 | 165421892931: a new tenant's crowd earned its grace and then shrank below ten, so no hold was told. A later fix told it, and the seed passed with only those lines. The rule that gave that grace [is now gone](../bugs/rack-in-a-tenants-first-seconds.md). |

## The sweep

This is [an open bug](../bugs/reacting-lengthens-waits.md). The sweep is not a test of the promises, and no append failed in it. On seeds 1 to 3, these cells were over 1.25 times the control. The other columns say on how many of three sets of seeds each failed.

| cell | figure | the control's | ad4b8b0 | 272d62b |
| --- | --- | --- | --- | --- |
| 5n-3z-load50-stall10s-nofault | longest wait 574 ms | 443 ms | 2 | 2 |
| 3n-0z-load70-stall60s-nofault | p99 115 ms | 56 ms | 1 | 2 |
| 5n-0z-load70-calm-frozen | p99 2,506 ms | 1,000 ms | see below | |
| 5n-0z-load70-calm-throttled | longest wait 6,677 ms | 3,905 ms | 0 | 2 |
| 9n-3z-light-stall10s-slowdisk | longest wait 461 ms | 300 ms | 1 | 1 |
| 3n-0z-load50-stall60s-slowdisk | longest wait 604 ms | 391 ms | 2 | 2 |

Three seeds are too few for the two cells at 70%, where one seed's longest wait is 0.1 s and another's 8 s. So we played each on seeds 1 to 20. The waits are geometric means.

| cell | commit | p99 | longest wait | the worst of those | epochs | seeds worse than the control |
| --- | --- | --- | --- | --- | --- | --- |
| frozen | ad4b8b0 | 347 ms | 856 ms | 8.7 s | 1,566 | 5 |
| | 272d62b | 392 ms | 930 ms | 7.1 s | 1,423 | 6 |
| throttled | ad4b8b0 | 1,347 ms | 2,966 ms | 9.2 s | 2,765 | not played |
| | 272d62b | 1,307 ms | 2,587 ms | 6.7 s | 2,836 | not played |

That shows no regression. The frozen cell's control has become better, with a p99 of 570 ms against 875, so the same waits fail more often. Why reacting does harm on those seeds was not traced, and nothing was changed.

In `make sim-noisy`, one of nine crashes among nine nodes without zones made an append wait 453 ms, and the target is 450. It was [445 ms](../reacting.md#in-the-simulator) before.
The shard had its next epoch after 360 ms, which is the longest timeout for a node that has stalled before. The append was answered 100 ms later, which fits the wait before the other nodes push a new route. We didn't confirm that, and it is not fixed.

## What had been seen once

| | what is known now |
| --- | --- |
| An audit lost two frozen nodes. | Staged, and [fixed](../bugs/audit-lost-its-frozen-nodes.md). |
| A lease of 1 s was kept for 2.07 s among forced seals. | With a seal every 0.1 to 1 s added to the scenario, 30 of 79 seeds failed so. In the one that we traced, each forced seal left the shard sealed for 0.3 s or more, in which its leases did not run down. The checker had taken that for calm. With each seal counted as a fault, 600 seeds passed. So it was the staging. |
| A node exited with status 1 on a starved host. | Probably [for want of descriptors](../budgets.md#relays-to-a-silent-node), which is [fixed](../bugs/disk-out-of-descriptors.md). Its log is gone, so that isn't proven. No node exited by itself in the runs above. |
| A test of restarts failed at a load average near 100. | Unexplained, and we don't know which test. The ten in `restart_test.go` and `vouch_test.go` passed 23 rounds in a review, and one more here at a load average of about 600. |
| `TestPipelines` had appends refused, three times, at load averages of 100 to 370. | That was [a bug](../bugs/brief-stall-refuses-a-pipeline.md) that ad4b8b0 has too, since fixed. |
| A soak lost 9 leases. | [Its generator was dropping packets](../reacting.md#an-hour-without-faults). Not proven, and not tried again. |
| A starved run over gRPC lost 13. | [Its generator was 7 s or more late](../reviews/of-producers-and-the-gateway.md#with-the-collector-back). Not tried again. |
| A starved audit with TLS lost 46, just after all nodes restarted. | It fits [a crowd of TLS callers](../bugs/crowd-of-tls-callers.md), or the audit's own lateness. The one audit with TLS above lost none, but was not held to a few cores. |
| 222 leases of 3 s were lost after an outage, while the generator ran 3.7 s late. | A holder that is later than its TTL loses its lease by right, and a quiet machine lost none. Not tried again. |

The bench now says how many lost leases had a holder that began no renewal within the TTL (`live_leases_lost_by_late_holders`). They still count as lost.
