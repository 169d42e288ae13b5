# Review of the tests that changed with doubts after a loss

I ran the stories and map tests whose names match losses, recoveries, forks and locks, four process tests, and the mutants 25a to 25d. The tests pass, and each mutant is caught by its story. I ran the five scripts on the new binary and on a2e46cfa. The slow stories and the audit were only read.

| change | verdict |
| --- | --- |
| `TestARecoveryThatKeepsTheTokensRevivesNone` is gone, and two tests lose their half with the flag | Right, since the flag is gone. On real nodes a2e46cfa's `--keep-tokens` is refused, and old tokens fail after a recovery. The README still names the flag. |
| `WaivePromises` becomes `WaiveLost` | Stricter. D3 ends for good at the first request to confirm, even one that covers no loss, so it checks no later loss. It doesn't look at lists or conflicts. |
| The catastrophe reads what is left | Stricter. It never confirms the state, so values in doubt are only seen to be refused. |
| A shard goes on at offset 3, not 2 | Right, and as exact: the record that leaves the fork takes 2. |
| Three stories of unsure state confirm before they look, and two confirm locks | Needed, and their assertions are unchanged. |
| The second resync is no longer expected | Stricter. |
| `TestARecoveryGivesNoLockAwayWhileItsLostHolderMayRun` states the TTL | As strict for the wait. A new test covers the default. That one wants `Lock` to fail, though its comment says that it waits through any outage. |
| The audit gives `--lock-ttl`, and confirms | As strict as before. It checks nothing about doubts. |
| Promise 137 | Stronger, but too wide. It is untrue after `accept-loss` before cluster version 3, for a group's members, and for a save that only moves forwards. Promise 125 is unchanged, and no longer holds after a recovery without `--lock-ttl`. |
| The scripts for a refused value and for undone writes, and both libraries | Unchanged. They pass, and fail on a2e46cfa. Both would take any error for a pass. |
| The script for two holders after `accept-loss`, in two copies | Sound. One gives the old default as a flag, and the other changes only what is printed. Both pass, and fail on a2e46cfa. |
| The script for two holders after `recover` | It passes, and can't pass with the bug. But on a2e46cfa it exits 2, not 1, since the added wait times out. A second holder that runs should count as the bug. |

The changelog doesn't yet say that `--lock-ttl` has lost its default, that state and locks are refused, or that `--keep-tokens` and `RecoverOptions.KeepTokens` are gone. a2e46cfa's `recover --lock-ttl` leaves a version 3 cluster's locks in doubt, so the command must be upgraded too.
