# An independent check of the tests that were changed after 242724a3

The reviewer wrote none of these changes. The verdicts come from reading the old and the new form, unless a run is named.

| test | as strict? | was the old one wrong? |
| --- | --- | --- |
| `subscribe` in test/budgets_test.go (7521b657) | Without the race detector, the same. With it, looser in time only: the minute now bounds a stall, not the whole. It counts only net gains, so it can't go on for ever, and the wanted counts are the same. | **Only its limit was changed**, after a failure. It is no fault test, and no promise covers speed under the detector, so step 5 allows that. The helper has three callers, and all three get the longer wait. |
| The conformance load's round trips (ecc93fa4) | Its assertions are the same, and a watch that is slow in itself still fails. Its load is lighter in two ways. Nothing sets a floor on the rate of appends. And a frozen client's appends no longer pile up: up to 500 used to reach it at once as it thawed, and now the load waits in a round trip. Appends still pile up during a fault of nodes. | **A fault test's workload was changed after a failure.** The old form was wrong: its reader paid a round trip to the driver for each event and its load paid none, so it failed with no promise broken. I accept the repair, but it is a little less strict than 804808d9 until the load skips the round trips while its driver is frozen. |
| The HTTP renewal in `TestATokenThatMayNotReadAGroupsStreamsCannotTouchItsMembers` (55c54bf3) | Nearly. It must still end in 403, and a 200 or a lasting 500 fails. It repeats after any 500, though, and not only after one that says the outcome is unknown. | Wrong: a call's outcome may be unknown, and docs/api.md says to repeat it. |
| `greet` (7e2a6832) | Stricter: it wants the code RETRY as well as the words. | Not wrong, but it said too little. Two new tests in test/ state when each reason is right. |
| `TestANewWriterLetsNoTokenTouchAMemberWithoutTheRightToItsStreams` (05a40597) | Stricter: four ways for two, only the renewal is expected to fail, and the sibling now states the holder's own producer number. A new test wants the holder not to wait. | Not wrong. The fix made half of it pass. |
| `TestServicesHaveAllThatWereAdded`, replaced in package registry (d47f8f15) | Stricter: the same demands of names, prefixes and length, and also that other tenants are left out. It failed on each of three faults that I put into the code (no widening at the ninth tenant, an open upper end, no index by tenant). A lease without a tenant is never added, though the ninth tenant takes the same path. | Not wrong. The function that it tested is gone. |
| D2's excuse, and the catastrophe's `records_left_out` (ee6bee80, fc209209) | Both are stricter than at 242724a3. A stream's read without a cursor is now excused below its stated horizon, but still only for an event that was below a floor before the disaster. | Too lenient. |
| 42 calls of `WaivePromises` (ea81cfa6) | Stricter: 22 are gone and 20 are `WaiveLost`. Nothing else in those stories changed. | Too lenient. |
| The registry's five stagings (2f457763), the resolver's last list (9eb9375b), the groups' bound after a takeover (7bd3536d) | Stricter: each only gains an assertion, with the same staging. | Too lenient. |
| One helper to dial gRPC (a3241d56), and the tools' log of a failed process (460f571c) | The same: the options of the connections are unchanged, and no assertion is touched. | Neither. |

The two loosenings that it names were then mended: the load skips its round trips while a driver is frozen, and the renewal is repeated only if its outcome is unknown.
