# Review of the tests that changed between 71ac9aa1 and 081f4184

A model that had written none of them read each change to an existing test or checker. It did not judge new tests, and took the mutants' lists, which only follow code that moved, as they are.

| what changed | verdict |
| --- | --- |
| The simulator's L1: only an acknowledged renewal ends the excuse of a stopped member | Weaker by a little, and rightly. A refused repeat renews nothing, so the promise gives it no weight. An unacknowledged renewal no longer ends the excuse either, which is still bounded by the hold. This is the independent check that its author asked for. |
| `TestNodesGoBackToTheLastReleaseOnlyUntilTheUpgradeIsFinished` wants two nodes to refuse, and not three | Weaker, and the old one was wrong: a node that has not saved the raise can't know of it. Two refusals leave the third without a quorum. |
| `TestDisksOfAMovedClustersParentBringNothingOfTheirOwn` | Stricter. A step that dodged a bug was added, and went again with the fix. |
| Mutant N1g has another story | As strict. The mutant is still caught, and the old story still runs. |
| The bench's count of copies leaves out a leap's offsets | As strict. It trusts status for which those are, and the read-back would miss any acknowledged record among them. |
| `TestAQuotaDropsOnlyWhatDoesNotFit` | As strict. A restore from 256 shards into 3 is refused now, and two allowed cases took its place. |
| `TestAdmittingAPlainAppendAllocatesNothing` is left out under the race detector | As strict, since it still runs without. |
| `dialTLS` sets a deadline, `markedBytes` waits for tokens, and `connectThrough` waits for a node | Staging only. No assertion changed. |
| `TestACommandThatEndsAtOnceStopsTheEarlierHistory` | It could pass without its fix. It now delays each connection, and fails without. |

## A test that failed once on starved cores

The failure of `TestAMemberIsChargedForAnEventThatIsLargerThanItsBuffers` was not kept, and 24 runs under `tideline-stall` passed. But it failed three times of three when the writer of the stream `app/s` was frozen for 1.5 s. The test fills a token's room with watches of that stream, and a stalled writer ends them, so the large event rightly fits. It now sets its case up again if those watches were ended and the event got through, and fails as before otherwise.

## Tests that changed with the speed work

The same model read these as they were merged. Of the storage tests it read only `catalog`, `compact`, `crash` and part of `damage`, and it did not compare the forwarder's tests with the relay's.

| what changed | verdict |
| --- | --- |
| G1's check of parking allowed for any member's death in the group | Too loose: a few kills excused every parking. Only members that were sent the stream count now. |
| `TestAVoterKeepsItsVoteThroughAShortPause` pauses for 0.5 s, and not 1 s | Weaker, as promise 134 demands: a vote now moves within a second. `TestVotersThatGiveWayStandIfNobodyElseCanWin` follows it. |
| `TestAStandInDoesNotWaitForALimpingSource` waits for the verdict, and not for 3 s | Staging only. |
| `TestTheRateFollowsLateness` is gone | So is the watches' own pace, for which the budget of bulk flows stands. |
| `TestOnlyPlainAppendsAreDecodedInPlace` lost its forwarded case | Those are decoded in place now, and another test checks that the address is copied. |
| The storage tests find a batch by scanning, and count renames and overwrites | As strict. A file's length no longer says where its last batch ends. |
| A catastrophe's "whole" allows `member_change` at a draining node | Changed by the review itself, so not checked independently. That problem is new, and true of a drain that the scenario never finishes. It failed 3 of 2,000 seeds. |
