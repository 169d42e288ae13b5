# An independent review of recovery's late fixes, parallel applying, the archive's eras and changed tests

It had the code open, and ran real nodes on two cores of a busy machine. Nobody else has reviewed its own fixes.

## Found, and fixed

| finding | shown by |
| --- | --- |
| **Two histories served.** [Voters that were frozen or cut off](../bugs/voters-revived-from-beyond-the-fork.md) during `recover` went on, though the survivor was in reach. | A story. After the fix, real frozen voters exited in 5 runs of 5. |
| **Lost data.** [A refused deletion](../bugs/refused-deletion-after-a-recovery.md) was still obeyed by a later trim, and by a backup of the recovered cluster. | Stories |
| **Wrong answer.** The list of streams lacked such a stream. | A story |
| **[Two holders of a lock](../bugs/two-holders-after-a-recovery.md)** after `recover`. | Real nodes |

The rule for given-up voters now has a model, `lab/model/revival`, and the mutant 23g. The model is coarse: it has no Raft, and one step for time.

Two limits are in the nature of a forced recovery, and are in [the guarantees](../../docs/guarantees.md#beyond-the-model). Voters that run again acknowledge writes until they hear of it, and serve apart if that takes over 2 s. A lost lock whose TTL is longer than the operator says can have two holders.

The fixes to revisions after a recovery, to quotas' counts and to forgotten trims were only read, and nothing was found.

## The race detector, with faults

Nodes were built with `-race`, and ran with `GOMAXPROCS=8` and 12 shards. They were killed, frozen or stopped every few seconds. The load was bursts of appends, some fenced, with watches, a group whose members came and went, contested conditional appends and values, trims, and changing namespaces. Every acknowledgement and delivery was compared with a read-back.

| nodes | build | events | faults | groups of shards that another thread applied |
| --- | --- | --- | --- | --- |
| 3 | as it is | 1,429,896 | 29 | 2,385 |
| 4 | as it is, and the client under the detector | 638,812 | 21 | 579 |
| 3 | sharing every turn's applying | 139,262 | 16 | 16,559 |
| 5 | the same, and the client under the detector | 264,388 | 25 | 24,518 |

There was no race and no wrong answer. Reading the append decoder, the hash table and the pools found nothing either. These runs had no TLS or gRPC, and at most two threads ran at once.

## Copies of a cluster, and the archive

Real copies ran in a network namespace of their own, at the original's addresses, with its `file://` archive. They deleted streams, cut the retention to 5 s, and restarted in turn and all at once. One ran while the original was stopped, one came from an old disk by `recover`, and one ran while the original claimed the archive and restarted in turn. The original read all its events after each. A restore asked for an era, and the original's gave its 528 events.

One narrow case was found by reading, and left. A survivor whose map lacks a later era takes that for a copy's, and so doesn't mend from packs that were purged in it. That should show as damage, and a claim would then delete those packs.

## Larger batches while the CPU is short

| workload, on two cores | result |
| --- | --- |
| rough.json at scale 0.15 | All 2,250,002 appends were acknowledged, with no violation and no live lease lost. An earlier run was cut short by the review's own time limit. |
| failover.json at scale 0.2, about twice what those cores take | No violation and no live lease lost. Under half of the appends were sent, and there were 313 changes of epoch between the faults. No older build was run beside it. |

A later change, to the pace of elections after one that was won, only moves a timer. With it, one more run of five nodes under the race detector had 428,099 events and 12 faults, and found nothing.

## Changed tests

It read each change to an existing test since 2d3205d8.

- `TestAQuietWatchResumesJustBeforeItsNextProgressMark` had lost the appends beside its quiet stream. They are back.
- The tests of a group's progress in a restore now excuse repeats after a change of epoch, and that of a dead holder's lock counts from the last pause. The promises have both exceptions. In 16 calm runs neither was used, so those tests are then as strict as before. A mark that was 0.3 s late failed the second in 3 runs of 3.
- The Go client's test of members that come and go excuses repeats in the same way, for one shard.
- `expectCheckToPass` lets status pass later if any node has ever logged a stall, whatever the problem was. That excuse was at hand in 1 call of 28, and will be more often on a busy machine. It no longer covers a reported loss. Other passing problems can still hide behind it.
- The test of `vouch` now waits until status shows no node cut off, so a brief false report of that would pass.

In the outside checker, nothing that P1 to P5 asked of the earlier load was dropped. Three checks of progress are weaker, as promises 36, 40 and 41 now are. A lock that is taken from a live holder during an unplanned fault is only a warning, if a whole TTL had passed. So is the late expiry of a lease that was marked on time. And a dead instance may be listed without `expiry_held` if it is marked. In runs with trims, a needless resync of a whole shard's watcher goes unnoticed.

Its new rule for a group's repeats was widened twice after failing runs, and the guarantees gained a sentence: a join during any change of writer may repeat events. Delivery is at least once, so no answer was wrong, but those runs failed the rule as it was first written. Its new schedule for groups also got more holders after a failure, since eight are no crowd.
