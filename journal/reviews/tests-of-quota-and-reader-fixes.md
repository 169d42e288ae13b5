# Review of the tests that changed with quotas, heads, checkpoints and readers

The tests of `internal/place` and `internal/protocol/watch` were run, and the stories that match `Checkpoint|ForgottenEpochs|Quota|Stubs|Watcher`. All passed. The other verdicts are from reading the changes. No mutant was run.

| what changed | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| The simulator's check of watches allows a resync at a deletion. | Yes, for a client that knows no deletions: promise 86 wants the event or a resync. | For current clients, yes. The excuse covers only deletion records, for subscribers that count no headers. |
| Two stories in `old_epochs_test.go` also damage the last forgotten record, and accept one more loss. | Yes: they expected sound records to be lost. | Their assertions stand, and a new story has the case without damage. Nothing among them now has one old checkpoint beside three sound logs. |
| Mutant N1e edits `recount.go`. | No, but its line is gone. | It is the same fault: a count from before a deletion is used. |
| `FuzzCursor` has the cursor's time. | No. | Stricter. |
| `slowLog` has `Start`, and the simulator's disk keeps checkpoints aside. | No. | No assertion changed. |
| The script `recover-above-forgets-heads` confirms the recovery. | It was right for a2e46cfa, where 25 of 25 streams begin again. It now times out, since nothing ages out before the confirmation. | Yes: the check is the same, and 0 of 22 begin again. It can't run on a2e46cfa, which lacks the command, so keep the original for that. |
| streams.md: a watch says resync "before any later event", in place of "once". | It promised no order. | Stricter on order, but it no longer limits the number of resyncs. |

Promise 68 excepts a namespace that is being counted again. Under steady deletions that is always, so it then sets no bound. On real nodes such a namespace reached 4.6 times its quota, where a2e46cfa reached 1.2.
