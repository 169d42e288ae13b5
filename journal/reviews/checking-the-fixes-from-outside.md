# The promises, checked from outside before and after the fixes

An independent check ran each node as a process with its own network namespace and file system, recorded what clients sent and got under faults, and held the record to [the frozen list](../../docs/contributing/promises.md).
It read no implementation. The machine was shared, at a load average of 40 to 230.

| commit | of 23 schedules | which failed |
| --- | --- | --- |
| ad4b8b0 | 13 passed | Ten, all over leases: cuts of one or two links, a split, a ring, starved nodes, and five with holders that were cut off. |
| 0566470 to 420df85, as the fixes came | all passed once | A second run of the overloaded one. |
| 6a1ce2e | 21 passed | Repair and the herd, and also a further run with no fault. |

No schedule lost an acknowledged write, gave a wrong read or watch, or ended a lease early.

[A second check](#the-second-check) came after more fixes.

**Still broken at 6a1ce2e**

- **Promise 40.** In those three runs, with no fault, the new cluster held expiry for 40 to 46 s, with the warning, and dead leases went up to 41 s late. That is [the first silence taken for a crowd](../bugs/new-rate-of-silence-is-held.md).
  None of these failed at ad4b8b0 or in the middle row, so one of the fixes has made it worse. It was not bisected.
- **Promises 3, 4, 5, 25, 34, 36, 45 and 49,** in a case of the checker's own: [wiped founders that are cut off](../bugs/wiped-founders.md) formed a second cluster, and 3,510 of 11,672 acknowledged appends were not at their positions in the first. With `--join-only` the case passes.
- **Promises 36 and 37:** [holders that stay cut off beyond `--away-after`](../bugs/holders-cut-off-beyond-away-after.md) lost 373 leases.

**Found by the check, and fixed:** [a revoked token read a later event](../bugs/revoked-token-reads-later-events.md), [an old disk advised a rebuild with no partition](../bugs/rebuild-beside-a-sound-store.md), and [status passed for two clusters](../bugs/clean-status-of-two-clusters.md).
A node that thawed still served a revoked token older data for a moment, against promise 73. That was [fixed later](../bugs/revoked-token-at-a-node-that-thaws.md).

**A flaw in the checker.** Its L1 counts from when a holder stopped, and ignores the recorder's own later repeats of a registration, which are renewals. That was reproduced at ad4b8b0 with no fault, and a second review confirmed it. The checker was not changed.
It fits the one lease that "never expired" in the middle row, but that run's record was deleted, so this is not proved.

**Not checked:** promises 56 and 69, the resolver, reloading certificates, clock jumps and delay. Promises 54, 68 and 71 were checked only in part.

## The second check

Another independent check ran all 23 schedules, at load averages of 30 to 1,500. It added TLS and tokens under faults, new certificates, delay, jumps of the wall clock, the resolver, budgets and 20,000 TLS connections.

| commit | of 23 schedules | which failed |
| --- | --- | --- |
| 272d62b | 22 passed | The herd, by promise 40. A new seed of the random one lost a live lease on a slow link (36), and pulses came just later than 100 ms (47). |
| fc3815b | 20 passed | Partitions lost four live leases on a slow link. Trim met the checker's flaw above, and passes with [its patch](outside-checker.patch). In processes, the checker's own shell hung up on a frozen node. |

No schedule lost an acknowledged write, gave a wrong read or watch, or ended a lease early. The loss on a slow link was [fixed later](../bugs/renewals-dropped-once-at-each-gateway.md), and had not come back at e8066e7, though it showed in only some runs before.

In the checker's own cases:

- Promises 36 and 37 still break for [holders that stay cut off beyond `--away-after`](../bugs/holders-cut-off-beyond-away-after.md).
- Promise 73 broke at fc3815b for a node that thawed cut off. That is [fixed in part](../bugs/revoked-token-at-nodes-that-are-cut-off.md).
- A wiped zone no longer founds a second cluster. Three wiped founders without a zone, beside frozen members, still do, which is beyond the fault model.
- After a power cut of all nodes, expiry was [held until the record ended](../bugs/new-rate-of-silence-is-held.md).

Promises 52, 54, 68 and 71 were checked only in part, 56 only by the project's own bench, and the README's other known issues were not staged.

## The third check

A third independent check ran all 23 schedules on two commits, and staged about half of the README's known issues from outside.

| commit | of 23 schedules | which failed |
| --- | --- | --- |
| 6c964ca | 20 passed | Trim, repair and the herd, by promise 40. |
| f5bec60 | 21 passed | Calm and trim, by promise 40. Trim also met the checker's flaw above. |

Those failures are [the hold in a new cluster](../bugs/new-rate-of-silence-is-held.md), which came back when [the rule that hid it](../bugs/rack-in-a-tenants-first-seconds.md) was undone. It shows in some runs and not in others. The checker's test of itself begins with the calm schedule, so it failed on both commits. By hand, on the first record, it caught 51 of its 52 lies, and the other can't be judged on a record that already has late leases.
No schedule lost an acknowledged write, gave a wrong read or watch, or ended a lease early.

Five cases that failed at b68258c pass at f5bec60: [a checkpoint that comes back](../bugs/checkpoint-back-after-accept-loss.md), [a backup under a short retention](../bugs/backup-lacks-events-that-age-out.md), a rack in a tenant's first seconds, [a pipeline through a pause](../bugs/brief-stall-refuses-a-pipeline.md), and [a flood of subscriptions](../bugs/one-line-for-all-new-watches.md).

These promises broke at f5bec60, each by a known issue:

| promise | how |
| --- | --- |
| 36, 37 | [Holders were cut off beyond `--away-after`](../bugs/holders-cut-off-beyond-away-after.md). |
| 40 | The hold above, which also follows a power cut of all nodes. |
| 44 | [A node restarted beside a dead one](../bugs/restart-waits-for-an-absent-node.md). |
| 47 | [A minority's node never said `cut_off`](../bugs/minority-keeps-the-callers-it-serves.md). |
| 49 | [Founders of one zone](../bugs/founders-of-one-zone.md) formed no cluster. |
| 68 | [An admin's cursors](../bugs/admins-cursors-take-all-the-room.md) filled a shard. |
| 73 | [A node that was cut off alone](../bugs/revoked-token-at-nodes-that-are-cut-off.md) gave a revoked token its status and metrics. |

Promises 51 and 54 were checked only in part, and 56 only by [the project's own bench](../measurements/what-the-fixes-cost.md). Known issues that were not staged break others.
Two runs on a crowded machine missed a limit, and neither is traced. At b68258c, an append waited 11.7 s beside 20,000 returning TLS watchers, against 10 s. At 6c964ca, the bench's generator ran 5 s late, and 125 watchers were still owed 885 deliveries when it ended.
Three small fixes came after f5bec60, and the schedules did not run on them: [two](../bugs/revocation-went-by-old-routes.md) [to revocations](../bugs/revoked-token-at-nodes-that-are-cut-off.md), and [one to a lock's fuses](../bugs/no-fuse-where-the-ttl-is-raised.md).

## The fourth check

A fourth independent check ran at cded68c, 8618423 and e55a62a. The first two had load averages of up to 1,800 and 800, so their timings say little.

| commit | of 23 schedules | which failed |
| --- | --- | --- |
| cded68c | 13 passed | The rest by their timing, or never finished. |
| 8618423 | 18 passed | Calm, trim, repair and the herd, by promise 40. In partitions, one append waited 5.2 s under packet loss (44). |
| e55a62a | 20 passed | Calm, repair and the herd, by promise 40. |

No schedule lost an acknowledged write, gave a wrong read or watch, or ended a lease early. The failures of promise 40 fit [the hold in a new cluster](../bugs/new-rate-of-silence-is-held.md), and the checker's test of itself passed only at cded68c, since it begins with the calm schedule.
At e55a62a one of three new random seeds ended with 21 dead leases listed, during a hold for `mass_silence` that followed restarts. That fits [a known bug](../bugs/new-rate-of-silence-is-held.md): its last fault was a power cut of all nodes, and it ended about 20 s later. In the simulator, 21 leases that are abandoned before such a cut go 41 s after the nodes start, and nine go within 15 s. At 8618423, status didn't pass within three minutes in two schedules with TLS, for `absent_node`. That is explained [below](#the-fifth-check).

At cded68c the check found [slow progress marks](../bugs/marks-slow-after-a-crowd-left.md) (32), [a resent append that was "unknown" at once](../bugs/resent-append-unknown-on-a-full-disk.md) (10) and [a file's mode](../bugs/test-block-not-private.md) (74), which are fixed. Its cases for known issues broke promises 3, 37, 40, 43, 44, 47, 49, 62, 66, 68 and 73, and a rack of under ten clients lost its leases.
It didn't stage jumps of the clock, delay or Harborline's whole load.

Beside it, five independent testers attacked the core, the clients, the registry and the operator's tools, and nine more attacked the fixes. Each of the nine found a bug, and most found one that a fix had caused. The entries say who found what.
The ninth took the last four fixes, and found that two lost live leases. [One was undone](../bugs/long-leases-keep-a-dead-crowd.md), and [the other](../bugs/abandoned-update.md) has that tester's patch. At d968e17, 19 schedules passed, and calm, trim, repair and the herd failed promise 40.
It also saw two things that were traced later. With `--away-after 40s`, a partition that moves still lost all eight leases in 2 of 11 runs, which is [fixed](../bugs/own-absence-taken-for-anothers.md). And after one node's pause of 30 s, in which another died, one or two dead leases were held for over 40 s, which is [open](../bugs/pause-renews-an-absence.md).

`TestAFullNodeTakesRoomBackFromForwardedWatches` failed once under the race detector on a crowded machine: a forwarder ended 984 subscriptions for a reason that the test didn't print. It passed 72 more runs. Of 20 with pauses of the nodes added, three failed at a later step, and none in that way. The likely cause was [a slow dial](../bugs/slow-dial-broke-a-new-channel.md).

## The fifth check

A fifth independent check went through the list line by line at a8449b4, with a shorter pass at 0509e5c. It added delay, reordering and repeats of packets. For twelve minutes the host withheld 40 to 50% of the CPU, and ten runs then failed to heal. It covered their faults with a lighter load.

| result | promises |
| --- | --- |
| broken, by known issues | 3, 37, 40, 43, 44, 47, 49, 51, 58, 62, 66, 68, 73 |
| broken, and since fixed | 67 |
| partly checked | 56, at a tenth of the load |
| held | the other 59. It didn't stage every known issue, and our own tests also break 17, 18, 30, 32, 36, 38, 54 and 63 |

We then ran all 23 schedules again, at c55f42d and b3fd9be, at load averages of 90 to 220. None lost an acknowledged write, gave a wrong read or watch, or ended a lease early.

- Calm, repair and the herd failed promise 40, which fits [the hold in a new cluster](../bugs/new-rate-of-silence-is-held.md).
- At c55f42d, the schedule of processes had one lease go 5 s late in a rolling restart, during a hold, and one append wait 5.2 s at a throttled node. Neither was traced further. It passed at b3fd9be.
- The other 19 passed, as did three new seeds, the commands, the budgets and the checker's test of itself.
- With TLS, status didn't pass within three minutes in three runs of four, for `absent_node`. In the two whose logs we read, the nodes [kept stalling](../bugs/dead-leases-outlive-their-bound.md), which fits. No long run with TLS had a quiet machine, so another cause is not ruled out.

Beside it, three independent testers attacked the core, the clients and the operator's tools, and eight more attacked the fixes. Seven of the eight found a bug. The last commit to the program, [a tester's patch](../bugs/stopped-node-ran-again.md), came after all of this.

| long run | commit | result |
| --- | --- | --- |
| `make model` | a8449b4; the models have not changed since | All 91 searches as expected. |
| `make heuristics` | a8449b4 | All but `balance-hysteresis`, whose test had come to pass without it. That test now plays two seeds, and catches it. |
| New seeds | 92765ad | 20,000 passed. |
| `make chaos`, 30 minutes | 92765ad | 24 seeds passed. |
| `make audit`, with each flag | d396ded | All five passed. |
| `make audit`, two runs at a load average of up to 470 | a8449b4 | Both failed to heal. One lost a lease of 1 s before its registration was answered. In the other, writes ended 16 s after they were sent, and [the checker was wrong](../bugs/audit-blames-a-watcher-before-a-loss.md) about D8. |
