# A search for rare failures in the tests outside test/

About four in ten runs of CI failed, each time in another test. This search covered the packages outside `test/`.

## Method

630 tests ran singly, and their packages whole and shuffled, 14 to 18 processes at a time on five cores, with `GOMAXPROCS` from 2 to 16 and files on the real disk. The median test ran 229 times, and 26 ran fewer than 30 times.

| Form | Runs | Failures |
| --- | --- | --- |
| As in CI: plain, with the race detector, or with the tag `slow` | 67,741 | 0 |
| The same, with the test's processes paused at random for up to 0.1, 0.3 or 1 s | 46,620 | 10 |
| Built with an overlay of Go's runtime that sleeps for up to 150 ms at locks and channels, most often at places that are seldom reached | 48,975 | 7 |

So repetition alone found nothing here, and pauses and delays did. Tests that count allocations also ran 4,000 times each in a loop of their own, with one failure.

## Causes

| Test | Cause | What was wrong |
| --- | --- | --- |
| `TestDamageToAPackCostsOnlyTheWritesInOneBlock`, in CI | [A loss was shown before it was saved](../bugs/a-packs-loss-was-shown-before-it-was-saved.md). | The product |
| Six tests of packs | [One slow save held up deletion](../bugs/one-slow-save-held-up-deletion.md). | The product |
| `TestAnUncommittedEventDoesNotReplaceAStreamsHead` | `awaitPacks` returned a moment before reads stopped reaching the log. With a delay there, 20 of 20 runs failed before the fix and none after. | The test |
| `TestABulkEnvelopeDoesNotHoldUpHeartbeats` | It sent once on a link that was not up, and a dial of over 100 ms drops the queue. The test of keepalives had the same flaw. | The test |
| `TestSleepWithNothingToReadIsNoLag` | One stall gave half of the samples. | The test |
| `TestAWatchTellsWorkFromAWait` | A real pause was rightly reported as one. | The test |
| `TestADeadHoldersLockPassesOnThoughStrangersKeepHandshakesWaiting` | A pause or a change of writer may delay the mark. | The test |
| `TestMembersThatComeAndGoHandleEachEventOnceAndInOrder` | A failover during a join or a leave may repeat events. 4 of 32 runs with a failover did, and none of 248 without. | The test |
| `TestAPrefixLookUpCostsOnlyWhatItFinds` | Its single run had one allocation too many, presumably the runtime's. It and three others now average 100 runs. | The test |

`TestARunOverGRPC` failed once under pauses. The node that it had frozen went on serving and lost no shard, so the search's own `SIGCONT` had most likely woken it. That test is unchanged.

## The simulator is deterministic

Every story, the slow ones included, gave the same digests in two processes, and so did seeds 1001 to 2000. The soak's heap differed by under 0.3% in four runs, against a limit of 10% growth. The tests of the protocol passed 12 times running.

## What remains

- A few tests of the client give a call 200 or 300 ms, and one of the resolver sleeps for a second. A stall at just that moment would fail them. None did.
- `TestKeepalivesArriveWhileATurnIsStuck` needs a goroutine to run within 300 ms.
- The bench's runs draw a new seed each time.
