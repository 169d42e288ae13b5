# Review of the tests, bugs and pages that changed between 081f4184 and 97bbb158

A model that had written none of them read each change to an existing test, checker, mutant, workload or promise that [the last review](tests-of-the-last-fixes-before-the-speed-work.md) had left. It ran only what is marked so. It read the mutants' edits, which follow code that moved, and ran none of them.

## Tests

| what changed | verdict |
| --- | --- |
| `TestANewWatchBehindItsTokensCrowdIsNotSilent` asked for `waiting` | **Weaker, and restored.** Its case for other callers wanted silence, which promise 32 forbids, and the bug's other test is of the node's line. It is expected to fail again, and the cases of `waiting` have a test of their own. Both were run. |
| `cli`'s two tests of a backup's second connection are gone | That connection is gone too, and with it any use of a proxy. But nothing then tested promise 141 through a tunnel. **`TestABackupThroughATunnelIsOfItsOwnCluster` is new**, and passed 31 runs. It tests the session that the command uses, and not the command. |
| `TestANodeThatStartsOrJoinsHoldsNoLease` starts its node 200 ms sooner | As strict. Both cases still fail without their rule. That was run. |
| A catastrophe's "whole" allows `member_change` at a draining node | Right: the scenario never finishes that drain. Every other problem still counts, and `TestADrainIsCalledOff` wants an ordinary drain to go unreported. It also excuses [a report that comes too soon](../bugs/regrown-pods-take-no-shards.md), which an independent test had found and which was not fixed. |
| The forwarder's tests are the relay's | As strict. None was dropped, the target's batches are now encoded, and one that was expected to fail passes. |
| `TestABadInodeAmongThePacksKeepsNoStoreFromWorking` lets a packed file with a tail stay | Weaker, as recycling demands: a tail can't be told from damage while damage waits for repair. Such a file must still be wholly packed. Without an exception, `awaitPacks` is as before. |
| `TestDropEmptiesAQuietLog` and `withPacks` shorten the life of spares | As strict. The directory must still end empty. |
| `damage_test.go` finds a batch by scanning | As strict. It flips the same byte of the batch. |
| The poller's crowd has a gap of 1 ms, and not 2 | As strict. That is the new pace, and a crowd that was not recognised would get 0.5 ms. |
| `TestServicesHaveAllThatWereAddedAndNoneOfOtherTenants` allows a range for each tenant | Stricter on wrong warnings, and looser on size, which is the fix's stated cost. |
| `TestWatchersThatStopReadingHoldUpNoOtherWatchOfTheirToken` | As strict, and passes. The case that is left is expected to fail. |
| `TestARestoreEndsInALossAfterACopyFromBeforeTheFinishHasTakenWrites` asserts the opposite | Weaker. It follows the bug's closing as a limit, and now also wants the hole to close. |
| `TestTheRateFollowsLateness` | It is not gone, as the last review said. It moved to `flow`, with the same four phases and 2 s to settle in place of 1. |
| `TestABusyClusterSoonReplacesASilentFollower`, the durations that must fit, `TestReview`, the floods' warnings, and the audit's attempts | Stricter. |

## The bench

| what changed | does it flatter a figure? |
| --- | --- |
| `shed_after` in `overload/cpus.json` and `links.json` | **Yes, if it is set beside the earlier figures.** It is an option that only Go callers have. The backlog goes because it is refused: on links, 27,530 appends were stored against 48,887. Those runs also had bursts of 15 s, and not 25. Refusals count as failures, and [the default's bug](../bugs/overload-drains-slowly.md) stays open. |
| Workers are sized for the largest burst | No, but it removes lag that earlier figures of the four workloads with a burst include. |
| Watchers with a backlog take turns | Not the deliveries, whose waits include the turn. It spares the appends beside a herd, so compare those only under one bench, with `--node-binary`. |

## Promises

| line | verdict |
| --- | --- |
| 32 | The old sentence stands. |
| 78, 126 | Weaker only as long tasks and parking were asked to make them. |
| 134 | Stronger, as asked. A follower that only its writer can't reach is no longer in this line, but the guarantees keep its 1.5 s. |
| 93 | Weaker, and not asked for: an open bug became an exception. It was missing from [the record](../amended-promises.md), and is there now. |
| 149 | It had become false, since large reads and watches that are behind now give way to appends, as asked. It is amended. |

## Findings that have no test

None of these is in the known issues, which list only what a test shows.

- [Relayed clients collapse](../relay.md#what-went-wrong) where CPU is short.
- [Five cells of the sweep got worse](../second-failure.md#the-sweep), and so did their control.
- [A repair crawled for 24 s](../one-budget.md#a-repair-that-crawled). The cause that had been given is in doubt.
- [One gRPC watch was silent for 5 s](../bugs/new-watch-silent-behind-a-crowd.md) in a calm cluster. The journal had not had it.

The entries of the closed and narrowed bugs match their tests, but for two that are mended. One understated which watches wait behind stopped ones, and one had lost what its test does not cover. The manual also said that a shared stall of 2 s moves nothing, where the entry has 27 changes of epoch.
