# Tests and promises that changed with the fixes after 0.5.0

An independent review, by a model that wrote none of the changes, judged those from 093b2f7d to 93c18f02, and 498daf0d, 1b1c87ec, 0c26c4f1 and f437369e. It changed nothing. Its runs were at 93c18f02, with bugs put back in a throwaway copy. A row that names no run was only read.

## Wrong or weaker

| change | verdict | why |
| --- | --- | --- |
| c574e9d2 overwrote `test/staleness_test.go` and `web/prometheus_test.go` | **Wrong.** Put the tests back. | Three tests of earlier bugs went, with no replacement: `TestALookUpCountsTheTimeThatItWaited`, `TestAReadCountsTheTimeThatItTookToPrint` and `TestTargetsWarnThatExpiryIsHeld`. All three still pass. |
| Promise 37: held leases give way | **Weaker than it says.** | Its cost is stated for a full shard. But a tenant that only reaches its own share also ends other tenants' held leases: in a trial of `machine.Room`, with 56% of the room used. The earliest marked go first, so a long partition's live holders go before the writing tenant's newly dead. Let a tenant at its share end only its own leases, unless the shard itself is full. |
| Failures go unsaved on a nearly full disk | **Weaker.** The bug is open, and promises 156 and 160 don't say so. | Sparing the reserve is right, and the delay stays within 160. But a count can go back though its member lives, and one nearly full replica stops all loans. Have the member keep the count until it is committed, and lend streams that have no failure, whose loans end with their events. Until then, add a test that is expected to fail. |
| `TestSheddingEndsTheBacklogOfFullCPUs` steadies the CPUs after the overload | **Weaker.** Take `SteadyCPU` out. | It changed the workload after a failure, and 9468b7e9 then found [a real cause](../bugs/shed-after-the-overload.md). Without it, 14 of 16 seeds pass, the default among them. It hides seed 9's 79 refusals, which nobody has traced. Seed 13 fails either way, with a look-up of 4.5 s in the overload. |
| `TestACrowdThatWaitsForItsSnapshotsPagesIsToldSo` subscribes again after `RETRY` | Right, but **a failure remains**. | An ended subscription is owed no mark, and the story fails 3 seeds of 3 without its fix. But seeds 10, 12 and 18 of 21 still have up to 2.08 s of silence, 16 s or more after the start. Trace that, or list it as open. |
| Promise 164: without half of the members, most of the rest count | **Weaker**, for a stated reason. | Two fast clocks can now make a timer early, though they are a minority. The guarantees still say "most members' clocks" with no exception, and should have it. |
| G1 excuses what was gone when a shard began a group (b45d232b) | **Wrong**, and mended by 1b1c87ec. | It excused a real gap, as the product did, and `TestAMemberHearsOfADeletionBeforeTheStreamsNextEvent` failed. Counting from the definition's commit is right. |

## Right

| change | verdict | why |
| --- | --- | --- |
| G6 ignores a member whose stream another has taken | Right. | G3 allows that only once its lease has ended, which promise 160 excepts. The mutant G6 fails 5 seeds of 100. |
| The simulated member keeps one receipt for each stream, with its failure | Right. | It gives the server no more help than the API asks for. |
| 498daf0d allows the probation that any node can have counted | Right. | Each node counts by its own sight of the maps, and the checker still asks none. It can allow too much if the node that counted most is not the writer. |
| Leases beside a stopped node: nine files of stories, and L1 in the simulator and the audit | Stricter. | They want an expiry where they wanted a mark, and excuse less. |
| The two tests of waiting handshakes | Right. | One wanted the bug, and the other could never pass. A lease with a linger, such as a lock's, can now end while its holder waits for a handshake. Promise 36 allows that, but the [amended promises](../amended-promises.md) should say it. |
| `TestARunningOriginalTakesBackWhatItsCloneDeletes` knows a pack by its digest | Right. | It still reads every event. Its default seed fails with the mutant A3e, and without the fix to `mend.go`. |
| `TestCheckpointsOfManyShardsAreSentAFewAtATime` counts bytes | Right. | It counts the kept rest too, and fails 3 seeds of 3 without the pace. |
| `forgetEpochsEarly` in `old_epochs_test.go` and `skips_test.go` | Right. | It stages what a writer of 0.5.0 does, and the assertions are the same. |
| `TestSmallRepairsShareAFileUnlessAnotherLiesBetweenThem` has runs of like age | Right, but misnamed. | The old ages were the bug. It now passes without the rule in its name, which `TestTheLimitDropsNothingWhileSomethingMuchOlderStays` catches. |
| `TestAWatcherIsGivenNoCursorHalfwayThroughALeap` uses a `vouch` | Right. | It still waits for the half-done leap, and asserts the same. |
| Promise 139: an upgrade finishes by itself | Narrower, and acceptable. | The way back ends after 10 minutes, unless held. The changelog says so, and the amended promises should. |
| `--max-bytes` can end the 30 minutes of removed events | Narrower, and acceptable. | Live events would go instead, and a group is told of its gap, as promise 86 asks. It too is missing from the amended promises. |
| Promise 212: a refused name ends no other's stream | Right. | Nobody gets a list that it didn't before. |
| Bugs with no fix need no marked test | As strict. | Such entries had no rank before, and so no such test. |
| The other tests that lost their marks, the upgrade from two releases, and 0c26c4f1 | As strict, or stricter. | They keep their assertions, or only add some. |

## Is a fix possible?

| bug | verdict | why |
| --- | --- | --- |
| [A late bare key](../bugs/late-bare-key-is-a-second-copy.md) | **No fix**, with bounded state. | The request is the same as a new one with a reused key, which must be stored. A node can't date it: the delay may be in a frozen caller, before any connection. A mark is the fix, and callers can have it. |
| [The wait for an absent node](../bugs/restart-waits-for-an-absent-node.md) | **No fix** while an old disk is in the fault model. | The entry's two runs look the same to both nodes. Only a counter that no copy of the disk includes, such as a TPM's, would tell them apart. |
| The same, beside a stalled voter | **A fix probably exists.** Keep it open. | That voter runs, and knows all that it has acknowledged, so the proof fails. Let it raise its term in memory, and answer with its whole log, unsynced entries included. It must drop the acknowledgements that wait for the sync, and send none until the term is synced. Model that first, with its own restart. This review did not. |
| [Two members confirm an upload that no other sees](../bugs/new-disk-accepted-its-own-upload.md) | **No bug** against promises 4 and 90. | Only `Confirm` leads to an eviction. It reads the whole pack, and checks before and after that every member has left its marker in that bucket. The records do count as archived meanwhile, though a restore from the true bucket would lack them, and status names the cause. |
