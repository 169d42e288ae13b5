# A review of the tests of budgets, serials and limits

An independent tester read what the commits from e95965ad to ef77ae04 changed in existing tests, checkers and promises, and took the fixes out with `go test -overlay`.

## Changed tests, checkers and promises

Those that the next section doesn't name were only read.

| what | verdict |
| --- | --- |
| `TestALookUpByPrefixIsChargedForEveryShard` | As strict. Only the price has doubled. |
| `TestARevocationReturnsAsSoonAsItIsEnforcedAndNoSooner` | Stricter. |
| `TestTheSenderOfATooLargeRequestHearsItsRefusal` | Stricter: a whole body, no "100 Continue", and the answer must end. |
| `TestAGroupShowsNothingOfStreamsThatTheTokenMayNotRead` | Stricter: it demands a refusal in five ways. |
| `TestATenantsNewTokenIsMadeThoughAnothersOvertakesIt` | It uses the new request, so older clients can still be overtaken. It now also checks that the token works and stays revoked. |
| The table of rights, which now lists `app/own/` | Narrower, because the behaviour changed: one group over wider streams makes a reader's whole list fail. That is documented, and tested elsewhere. The old test was not wrong. |
| The tests of a pack's loss and of keyed registrations | Only the expectation of failure went. |
| The test of events that were packed twice | As strict, with a second case. |
| Both packages' tests of a contender that gives up | Stricter: a prompt return must mean that it has left. |
| The simulator's check of conditional appends | Sound. A limit's refusal says nothing of the condition, and the new codes are checked as final refusals. This check doesn't ask whether the namespace was really at its limit. |
| Promise 79 | Weaker, and the journal says why. The old promise was not wrong, but conflicted with 68. |
| Scripts of open bugs that were replaced by Go tests | Not compared case by case. Those for `--max-bytes`, retention and a full namespace ran real processes, and their successors are stories in the simulator. |

## New tests, with the fix taken out

Each passes unchanged.

| taken out | result |
| --- | --- |
| The charge in `awaitAll`; that in `eachShard`; `prepaid` (each alone) | `TestEachCallThatAsksEveryShardIsChargedAndChangesNothingWithoutRoom` fails for each. The test of look-ups fails for the first. |
| The member's meter | `TestAMemberIsChargedForAnEventThatIsLargerThanItsBuffers` fails. |
| The check of an answer's size as JSON | `TestAnAnswerThatOutgrowsItsRoomAsJSONIsRefusedClearly` fails. |
| For `Expect`: the discarding; the flush; the stated length | The test fails for each. For the last two it hangs until the run's timeout, so it needs a deadline. |
| Taking any serial; the check of `LastMade` | `TestACreationThatTakesAnySerialIsMadeOnlyOnce` and the test of an overtaken token both fail for each. |
| The handling of a repeated proposal | `TestATokenThatHasBeenProposedIsNotSaidToBeRefused` fails. |
| Naming the unaware members | The test of a revocation fails. |
| Counting skipped serials; shortening the step | Their two tests in `shardmap` fail. |
| The check of what an answer shows | The test of a group's streams fails. |
| All the new charges at once | `TestNoCallMakesANodeHoldOverThreeTimesItsTokensMemory` fails, but only in 6 of the 16 cases that were run. |

Those six are `AppendPipeline` (566 MiB, and 50 with the fix), `RenewMany` (246, 80), `ListFences` (282, 37), `Mark` (230, 37), `Backup` (4,191, 33), and `RenewPipeline`, which failed only because the node fell behind and refused the profile.

The cases of `ListStreams`, `LoadCursor`, `Get`, `Status` (164 MiB), `Consume`, `Groups`, `CreateGroup`, `ResetGroup`, `DeleteGroup` and `Parked` pass without their charges. The smaller tests cover `ListStreams`, `Consume`, `Groups` and `CreateGroup`. None of the tests that were run would notice the loss of the charge for the answers of `Get`, `LoadCursor` or `Status`.

## What no test asks

The tests of budgets ask that enough is charged, but of calls that ask every shard, none asks that it is given back. So they missed that a watch since a time keeps its seek's room for as long as it lives.

The bound on groups' streams doesn't cover a change of writer. On real nodes, 210 groups that were behind held 3.2 GB of streams, against a bound of about 0.94.
