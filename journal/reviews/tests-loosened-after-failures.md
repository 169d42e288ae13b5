# Tests that were loosened after failures

Each was read against its old form. This is their author's account, and not an independent check.

## Made stricter

| test | what it had let pass | now |
| --- | --- | --- |
| `expectCheckToPass` | Any problem but a loss, if a node had ever logged a stall of 20 ms. | Only the kinds that a stall causes, and only after a recent stall that can explain a suspicion. `TestStatusIsCleanFromTheMomentThatEveryNodeIsRepaired` makes the old demand with no excuse, every 5 ms. |
| `TestOneCommandEndsTheWaitAfterAPowerCut` | A false report of a cut-off node, which it waited out. | It doesn't wait, and each refusal needs such a stall. `TestNoRunningNodeIsCalledCutOffWhileStatusAdvisesVouching` has no excuse. |
| The tests of locks that look at the mark | A lock that is marked and never expires. For the command's end they were stricter, since the mark comes first. | `TestALockThatHasLapsedExpires` |
| The dead holder behind waiting handshakes | Each pause began its count again, for up to a minute. | Under one writer, all pauses together also earn only their length and one grace. |
| Four of the tests of late expiry that came to want a mark | A lease that is marked and never expires. | Three also want the expiry within a hold and its grace. The fourth has its old demand back, as [an open bug](../bugs/missed-stop-delays-an-expiry.md). |
| `readShrinking` | A read that failed though it had missed nothing, or that gave events which the last had called removed. | Both fail it. |
| The count of spans that a search visits | A search that walked every pack in memory, since only reads were counted. | `TestASearchThatTheDirectoryRulesOutPassesAllPacksInOneStep` |
| The fixture of format 1 | Wrong counts of records and bytes. | Every stream's are compared. |
| The simulator's L2 | It covered half as many leases. | `TestFixedSeedsWithoutLingers` plays 300 seeds in which it covers all. |
| The conformance suite | A reader that was slow but not stuck, since the load waited for it. | The load waits for no reader, only [for the driver](the-last-changes-to-tests.md#the-conformance-suites-load). |
| Two tests of the transport | A link that always drops its first envelope. | `TestTheFirstEnvelopeOfALaneWaitsForItsDial` |

## Where the old test was wrong

| test | why |
| --- | --- |
| Status, `vouch` and the dead holder, with no excuse on real processes | A node that the machine stalls for 60 ms is rightly suspected, and promise 40 lets a pause delay a mark. |
| A read beside a removal | One that is overtaken must fail. |
| P4e at the node, under overload | A node can't end a request that it has not read. `TestAnAppendThatIsReadAfterItsTimeIsNotStarted` checks what it can do, and the other workloads check its timeouts. |
| The idle poller's lag | A thread that has lost its CPU does lag. The limit and the number of samples are the same. |
| The race detector's parallelism, and the time limit of `make test` | Neither is an assertion. The same tests run with the same deadlines of their own. |

## Not made stricter

- **The six tests that want a lease lost without a linger.** Their old demands need another guess about who is cut off. The other tests of late expiry [now run on to the end of a hold](the-last-changes-to-tests.md#tests-that-had-been-loosened).
- **The outside checker** is no part of this tree. A lock that is taken from a live holder in a fault is [a bug of its own](../bugs/holder-cut-off-with-a-node-loses-its-lock.md), and the simulator counts a group's repeats.

The stricter `expectCheckToPass` then failed once on busy cores, in `TestALoneSurvivorGoesOnWithNewMachines`. Status called one shard short of replicas, and the logs show shards moving to their new homes, with no stall. It was changed to allow that one problem within a second of such a move. An independent review found that too loose, since any shard's move excused any other. Now the same status lists its shards, and each that is short must itself have moved (`TestAMoveHomeExcusesOnlyItsOwnShard`). That a move caused the first failure is still an inference.
