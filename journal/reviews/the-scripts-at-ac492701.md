# The bugs' scripts and promises 95 to 155 at ac492701

An independent tester ran the 146 scripts of the bugs at a2e46cfa, and all 14 parts of `promises.py`, once each on ac492701. Six scripts and two parts ran at a time, on eight busy cores that other work shared. Every further run is named below.

**129 scripts pass unchanged, and five more once they run `confirm-recovery`.** Eleven show an open bug of the known issues. One, about locks behind HAProxy, still fails now and then, and was not among the known issues at this commit. No regression was found.

| set | scripts | exit 0 | exit 1 (the bug shows) | exit 2 (it broke) |
| --- | --- | --- | --- | --- |
| disks | 17 | 16 | 1 | 0 |
| backups | 13 | 12 | 0 | 1 |
| archive | 14 | 14 | 0 | 0 |
| recovery | 17 | 14 | 1 | 2 |
| readers | 12 | 11 | 0 | 1 |
| groups | 17 | 17 | 0 | 0 |
| requests | 21 | 20 | 1 | 0 |
| clients | 21 | 19 | 1 | 1 |
| guards | 6 | 6 | 0 | 0 |
| hard | 8 | 0 | 8 | 0 |
| all | 146 | 129 | 12 | 5 |

## The scripts that didn't exit 0

| script | exit | what it got | cause |
| --- | --- | --- | --- |
| `disk-put-back-loses-its-checkpoints` | 1 | 73 of 100 values | A deliberate refusal: state in doubt is not served until `confirm-recovery`. Its copy finds all 100. |
| `backups-fail-for-good-after-a-loss` | 2 | `DATA_LOSS` for a list of streams | The same refusal. Its copy passes. |
| `recover-above-forgets-heads` | 2 | `DATA_LOSS` for a list of streams | The same refusal. Its copy passes. |
| `since-skips-a-loss` | 2 | `DATA_LOSS` for a new group | The same refusal. Its copy passes. |
| `K15-two-holders-after-recover` | 2 | No second holder in 80 s | No lock is granted until the longest TTL is stated. Its copy passes. |
| `one-address-loses-locks-to-a-frozen-node` | 1 | 23 of TypeScript's 100 locks lost | [See below](#locks-behind-haproxy). |
| `busy-python-loop-cannot-append` | 2 | Its first append timed out as unknown, before any restart | [Open](../bugs/busy-python-loop-cannot-append.md). The bug struck in the script's set-up. |
| `K12-status-clean-beside-rot` | 1 | 0 of 100 events | [Open](../bugs/status-clean-beside-rot.md). |
| `K19-new-process-group-outlives-the-lock` | 1 | Two holders for 3.1 s | [Open](../bugs/new-process-group-outlives-the-lock.md). |
| `K20-another-users-process-outlives-the-lock` | 1 | Two holders for 3.1 s | [Open](../bugs/another-users-process-outlives-the-lock.md). |
| `K22-late-put-undoes-the-next` | 1 | The value that was given up | [Open](../bugs/late-put-undoes-the-next.md). |
| `K25-old-clients-cursor-repeats-events` | 1 | A resync and two repeats | [Open](../bugs/old-clients-cursor-repeats-events.md). |
| `K31-late-bare-key-is-a-second-copy` | 1 | Two copies, and an ended lease | [Open](../bugs/late-bare-key-is-a-second-copy.md). |
| `K36-holders-that-follow-a-node-lose-leases` | 1 | 0 of 3 leases | [Fixed since](../bugs/holders-cut-off-long-after-a-node.md). |
| `K37-holder-cut-off-with-a-node-loses-its-lock` | 1 | The holder was replaced | [Open](../bugs/holder-cut-off-with-a-node-loses-its-lock.md). |
| `K38-few-holders-that-reach-no-node-lose-leases` | 1 | 0 of 9 leases | [Open](../bugs/few-holders-that-reach-no-node-lose-leases.md). |
| `K48-two-of-three-wait-after-a-power-cut` | 1 | Nothing served for 25 s | [Open](../bugs/restart-waits-for-an-absent-node.md). |

### Locks behind HAProxy

That script ran 45 more times, to trace the failure. The copies only add records of tries and stalls. Each run has 100 locks of 4 s in each package, and three freezes. No run had idle cores.

| runs | passed | lost locks | broke in set-up |
| --- | --- | --- | --- |
| Unchanged, beside the other scripts | 0 | 1 (23 in TypeScript) | 0 |
| Unchanged, one at a time | 2 | 1 (1 in Python) | 0 |
| Copies, three to five at a time on eight cores | 29 | 1 (1 in Python) | 0 |
| Copies, three at a time on five cores | 4 | 2 (1 in Python; 5 in TypeScript and 2 in Python) | 0 |
| Copies, three at a time on three cores | 0 | 0 | 6 |

Only the two failures on five cores have records of their tries. One fits [the starved holder that was traced before](../bugs/one-address-loses-locks-to-a-frozen-node.md): TypeScript's thread ran for 0.16 of the time and waited for a core for the rest, and Python's loop stalled for 0.7 s. In the other, Python's loop stalled for at most 0.17 s before the loss. The holder's own connection failed, two new ones timed out in turn, and the third began 41 ms before it gave the lock up. Presumably HAProxy sent both to the frozen node before its check had failed, which that entry allows for. So starvation may not be the whole cause.

## The adapted scripts

Each copy passes on ac492701, in one run. Each of the first seven exits 1 on a2e46cfa, and passed with `CONTROL=1` on 81820b3f. So that they run on a2e46cfa, the added `confirm-recovery` may fail.

| script | how its copy differs |
| --- | --- |
| `disk-put-back-loses-its-checkpoints` | It runs `confirm-recovery --yes` once status is clean, before it counts. |
| `backups-fail-for-good-after-a-loss` | The same step. It is stricter too: any failed backup of the three is the bug, where the original wanted all to fail. |
| `recover-above-forgets-heads` | It confirms before it waits for the retention. |
| `since-skips-a-loss` | It confirms just before it makes the group, so the read and the watch still come first. |
| `K15-two-holders-after-recover` | If no second holder runs within 15 s, it confirms with the true TTL, and goes on asking. An earlier second holder is judged as before. |
| `restore-drops-era-with-damaged-snapshot` | The original passes only because the restore wants `--era`. The copy then names the newest era. It is refused again, for the damage. |
| `one-bare-404-halves-a-restore` | Likewise, with the 404 given once more. It restores all 200 events. |
| `promises.py`, part `upgrade` | It wants cluster version 3 after `upgrade finish`, and not 2. |

`refused-lock-call-takes-the-lock` passes with no call refused, since the fix answers such calls with their place.

## The promises

The parts made 221,102 checks, with 50 kills, stops, pauses, cuts and wipes in `load`, `go` and `packages`. Twelve parts exited 0. `namespaces` and `upgrade` exited 1.

| promises | verdict |
| --- | --- |
| 95 to 120, 122 to 131, 133 to 138, 140 to 155 | Held. |
| 121 | [Broken for a short retention](../bugs/short-retention-is-outstayed.md), which is open. With 32 s, all 50 events stayed for 37.7 to 40.7 s, where 36 s is promised. With 112 s, `events-outstay-their-retention` passes: it read one after 126.4 s, within its 2 s of slack. |
| 132 | Held with the nodes' own addresses. Behind HAProxy, renewals [sometimes failed](#locks-behind-haproxy), and [a busy Python loop](../bugs/busy-python-loop-cannot-append.md) can't append. |
| 139 | Held. One check failed since it wants the last release's cluster version, and the copy passes. |
| 18 | Held in its one check, of what `--max-bytes` leaves. |
| 1 to 17, 19 to 94 | Not checked by `promises.py`. |

Many of these rest on a few checks, and 98, 104, 105, 134 and 145 on one each. These parts of promises were not checked: wrong clocks (95, 137), keyed calls other than HTTP appends (98), the single grace (105), the ring's order (116), a follower that is behind (118), a failed writer (124), slowness (135), an unknown peer version (139), a backup that fails (141), repair on a full disk (147), and alerts beyond their names (148).

## The rehearsal

The same ran on 81820b3f, 30 commits earlier, on three cores. It doesn't count towards the tables above.

- 128 scripts passed. The same 17 didn't, and `crowd-at-a-lock-loses-live-places` broke since its own callers were 8.7 s late. Alone, it passed.
- The script about HAProxy broke in set-up, and then passed alone. Three at once all lost locks, and another three at once lost none.
- With `CONTROL=1`, 141 passed. Four met the refusals above, and the one about HAProxy lost 13 locks with the nodes' own addresses. Five more of that control passed. The controls were not run on ac492701.
- `promises.py` had the same two failures.
