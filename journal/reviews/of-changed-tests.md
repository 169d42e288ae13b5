# Review of the tests that changed with the fixes

An independent review of the tests and checkers that lost lines after ad4b8b0, apart from those of leases, of Pebble and of voters. Those in the table were run in their old form against the new code, but for L3 and the inbox's, whose old forms no longer compile.

| test | its old form | verdict |
| --- | --- | --- |
| L3, on drops | forbids every release | Had become too loose: any three disks that had ever had the record would do. It now looks on the disks of three homes at the moment of the drop (`sim/release.go`). |
| `TestOneNodesStallMakesABusyClusterPatientWithAll` | failed | The system [was wrong](../bugs/waking-stall-taught-no-patience.md), and is fixed. Its stall and its limit are back. |
| `TestBackupUnderLoadAndRestore`, its client's timeout | passed 5 of 5 | The default timeout is back. |
| `subscribe` in `budgets_test.go` | passed 5 of 5 | The old form [fails whenever a node stalls](of-callers.md), and a client must then ask again. But it had come to forgive any broken channel. Now only what a silence causes. With nodes paused at random it passed 12 of 12. |
| `TestExcess` | failed 8 of 300 | It counted second copies as history, which [deleted records on every node](../bugs/second-copies-were-history.md). Its overlapping runs are back as a second case, in which the log may be over its limit by those copies alone. |
| `TestRenewalsThatWaitOrAreTurnedAwayCountAsLag` | | That lag is now for one tenant, and nothing tested its size. `TestARenewalThatIsTurnedAwayIsLagWithoutBound` does, and fails if it is bounded. |
| `TestHandlesAreBoundedAndOutliveEviction` | passed | It asked the code for its own limit. Its workload is back, and it works the limit out for itself. |
| `takeAll` in the session's stories | 3 stories failed | It had stopped seeing the side link, in all stories. It sees it again. Those three have a late renewal, and now want exactly one copy by each way. |
| `TestAWriterWhoseRecordsReachNobodyAlwaysLosesItsShards` | failed in 1 of 2 cases | The writer rightly stays, since another lane takes its records. The old fault is back as further cases, with the same limit on the wait. |
| `TestAWriteThatOvertakesALateSealIsKept` | waits for ever | Its staging needs a writer that still commits to be deposed, which [was a bug](../bugs/writers-traded-over-a-broken-link.md). The race and the checks are the same. |
| `TestAKeeperForgetsAFarewellWhenTheVotersChange` | its removal is refused | Rightly so. With `--force` it has the same checks. |

By reading, the others are as strict or stricter. `TestRestoreHidesNoGap` and `TestRetentionOvertakesACursor` had demanded [dropped cursors](../bugs/restored-cursors.md) and [a read that skips](../bugs/read-skipped-trimmed-events.md).
`AwaitRepair` gives a home on probation longer for the open epoch only. The audit's check of lateness excuses a lease that fell silent with a node, as [the hold](../bugs/holders-cut-off-together.md) requires.

**What L3 still forgives.** Damage that nothing has met, and harm to a home's disk after it answered, since no node can know of either. A home that has answered also counts if the map has moved on, while it has the records.
Without those, 3 of 600 seeds failed with a limit on every node. The second has [since been narrowed](../bugs/paused-stand-in-trusted-old-answers.md). With them, 4,000 such seeds passed, those included. Mutants 11c and 11d are caught.

**Three commits that had only been read.** Each was undone, and its test failed.

- The census that makes a rate usual. It holds the rack, but takes it for usual: if that rack is heard for 10 s and goes again, it is not held. After 20 s it is.
- The timeout of a revocation. By reading, its last wait still ignores `Close`, for at most two seconds.
- The hosts of the client's tests. It had no test, and now has one.

`knownbug.Expect` passed a test that failed for its reason and for another as well. Now each failure must match.
