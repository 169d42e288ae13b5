# Four late changes to tests, and long tasks beside older features

A model that wrote none of them read these changes.

| change | verdict |
| --- | --- |
| A catastrophe's "whole" allows `member_change` about a removed node | As strict as before that problem existed. The scenario does start removed nodes, and the report then lasts a minute, which is longer than the wait. The excuse takes that kind alone, with a retired node's address. It doesn't ask whether that node was started, so only the tests of `member_change` would see a false report. |
| G6 skips deliveries with `TellsNoAttempt` | As strict. It is set only under `-upgrade-from`, whose one caller has three clients of 0.4.0, which have no attempts. Every other run still fails on an attempt of 0. Today's clients under that flag would be excused too. |
| The known bug of two slow nodes plays five clusters | Stricter: all five must settle before it counts as fixed. `begin` now adds `-seed` to a story's own, and no other caller gives it one. |
| Mutant 17d changes the staleness a few lines later | The same fault. The old place came before the assignment, and so changed nothing. Seed 6 catches it, by P4. |

## What was tried on real nodes

Go clients, direct and through the relay, recorded what they sent and got while nodes were killed, stopped, frozen and cut off.

| pairing | outcome |
| --- | --- |
| Long tasks (loans, drains, deaths, delays, parking) with trims, deletions and `recover`, on three nodes and on five | Nothing was skipped, out of order, held twice or tried too soon. |
| The same with a restore | [Failures passed to another event](../bugs/restore-moves-failures-to-the-next-event.md). |
| A backup across `recover` | It fails, says why, and leaves no file. |
| `node undrain` during faults, and a wiped disk straight after | Nothing was lost, and the waiting `node drain` says why it ends. |
| Repair of four disks in turn, with quotas, deletions and backups | Nothing was lost, and nothing deleted came back, there or in a restore. |
| The relay with revoked tokens, and with `recover` | Nothing was stored or delivered after a revocation. |

3,000 new seeds passed with the two late fixes to the counts of failures.

## Tests that changed with the agreed takeover

The same model read them, and ran those that now switch agreements off with agreements on.

| change | verdict |
| --- | --- |
| Six stories of `sealing_test.go`, and `TestFollowersKeepRecordsThatComeBeforeTheirEpoch`, run without agreements | As strict. Their assertions are unchanged, and they stage a recovery, which is still the fallback. With agreements, those that fail do so because the next epoch rightly serves while its close is held. Agreements have 20 stories of their own. |
| `TestASharedTailOutlastsASecondFaultAtAnyStep` | Stricter: it has both ways, and two more steps. |
| `takeover_slow_test.go` times recoveries | As strict for those. The default way is bounded in hops by `TestATakeoverTakesThreeHops`, but its syncs are not counted. |
| `TestEachNodeProposesItsClosesTogether`, and the two stories of pushed routes | **Narrower.** They no longer cover the default way. With agreements, the first saw 8 new maps where it allows 4, and the others miss their staging. So that change left the default way's maps and pushes without a bound. That is a cost, and no promise. |
| `TestASlowNodeLosesItsRelayedClientsWithItsShards` slows a node that relays | Staging only. |
| `TestARecoveryInsideAHandoverHidesNoLoss` | As strict. The pause before the loss is now drawn apart from the step, so it has all four pairs where it had two. The heal and the resume are for takeovers. |
| `TestASlowAttemptCannotSucceedAfterItsRetryWasRefused` waits for the close | Staging only: it needs the map's writer. |
| `TestLargeTurnsAreAppliedOnSeveralThreads` runs 30 ms in place of 20 | As strict about what it checks, which is races and not delay. It now has watchers too. |

## Tests that changed with the skips between epochs

| change | verdict |
| --- | --- |
| `TestARestartedWritersTailGivesNoFencingTokenTwice` wants the tail's token to differ from the lost one, and the next to be above it | Weaker than the known bug's test, and right. That one asked for more than its name and promise 62: the tail's lock may have been acknowledged, so it must keep its token. It compares with the first lost token only, which is enough since the tail lies below the skip. |
| Stories of `vouch` use `expectLeaptOver` | Stricter. A plain skip would have passed the old comparison. |
| Two stories run `withoutSkips`, and 15 run both ways | As strict. Their races need a dropped record at a committed one's offset, which upgraded data still has. |
| Counts of records in place of offsets, in `limit_test.go`, `old_epochs_test.go`, `sealing_test.go`, `watches_test.go` and `handover_test.go` | As strict. Each is still an equality. |

## Tests that changed with the packages' standbys

| change | verdict |
| --- | --- |
| The packages' tests mock `watch` in place of `stream` | As strict, by reading: the assertions are unchanged. The crowd's test no longer passes through the shared call. |
| `checkResets` has one watch and five look-ups, where it had six watches | It still has six calls to reset, since watches now share one. It was not run against the bug that it guards. |
| `checkAppendBesideAWatch` replaces the script of a slow uplink | **Weaker:** 2 MB for 4, and it allows one move. The old script, counting moves in place of connections, passed 6 of 6 on quiet cores. On starved ones that client left its node in 2 of 5, which is why one move is allowed. |
| `checkSlowLoop` replaces the script of slow Python loops | Narrower: a mock, and no restarts. It adds Node.js, and a hung loop. The old script passed once against today's package. |

## Skips, agreements, timers and standbys on real nodes

| what was tried | outcome |
| --- | --- |
| A writer and up to four more nodes struck 0 to 300 ms apart, half of the time with a wiped or old disk | No acknowledged event was lost or moved, and both watchers were exact. |
| Takeovers while two voters were frozen, and then `backup --data` | Nothing was lost. |
| The same, and then a power cut of all with one disk wiped | No event was lost. A disk with a tail that was never committed raised `records_left_out`, also before agreements. Its text blamed `vouch`, and now names this cause too. |
| An upgrade from 0.4.0 under faults, with its clients and commands, an archive, and restores both ways | Every promise that was checked held. |
| A quiet cursor and a group, with retention passing eight skips | No resync and no gap. |
| Timers with an upgrade, quotas, backups, the archive, more shards and `recover` | None was lost, early or fired twice. |
| A far zone's `behind_ms` and `recover --dry-run`, eight times, with no delay on its links | Both were true bounds. |
| Both packages with 19 watches on one call, some stalled, slow, reopened or denied | Each was exact, and no lease was lost. |

**The audit on starved cores.** With `-nodes 4` it broke L1 while two nodes were frozen, since it didn't know that a tie holds expiry. It does now. That can't explain an earlier failure of L1 with five nodes, which was not seen again. Two runs on three crowded cores broke L2. In the one that was traced, the callers got their registrations' answers a second after their own process had seen the records, so leases of 1 s had no renewal in time.

## Two stories that were staged anew

| change | verdict |
| --- | --- |
| `TestAStreamCanBeReadFromItsStartAfterARecoveryForgotItsFloor` raises the floor twice | Staging only, by reading: its assertions are unchanged, and it is still the last rise that is forgotten. |
| `TestACPUThatIsJustShortAddsLittleWait` bounds the mean spacing, and not the median wait | **Weaker:** it no longer bounds what a caller sees, and its spells are half as long. The story has since gone, together with its heuristic (1edc995a). |
