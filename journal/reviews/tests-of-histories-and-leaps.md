# Review of the tests that changed with superseded histories and leaps

I ran the stories whose names match vouch, given-up, quorum, recovery, late-ack, lost-disk, moved or history (they pass), and the six removed scripts and the adapted one on real processes. I only read the mutants, the new model and the slow story.

| what changed | verdict |
| --- | --- |
| Promise 48: a superseded node exits | Weaker, by design, and the guarantees say so. A mistaken `recover` or a reachable drill now stops the sound side. The runbook for keeping the stopped side worked, and so did a drill with a new authority. |
| The adapted script about `vouch` | Weaker. The original still fails: reads succeed and `status --check` passes. The adapted one accepts a line of advice, which is fair for its one case, since the disks can't tell it from a true word. That advice outlasted a minute and a restart. But neither script checks that positions are not given twice, and with a deposed writer among the running nodes they are, with no advice, and the replicas differ. The bug should not count as closed. |
| The five other removed scripts | They pass unchanged. That of copied directories covers only three copies in new directories: two copies and an empty disk, or a copy written back in place, still give positions twice. |
| Stories in `histories_test.go` and `givenup_test.go` | The old ones asserted the rule that was given up. The new ones are as strict for the new rule, but drop the checks that status says "is in history" and that a summary doesn't mix two histories. |
| A lost disk from before the fork | It now needs its identity files deleted, which worked on real nodes. Step 1 of "Data is lost" still says only to put the disk back. |
| `TestALateAckSaysNothingOfALaterEpoch`, `TestASharedTailOfAClosedEpochChangesNothing` | The old ones were not wrong, but used a vouch to get one offset twice. Their assertions are the same, but they now run only at cluster version 2. A small loss, since version 3 still reuses the offsets of dropped tails. |
| The simulator's ledger, read, key, archive and salvage checks | The same without leaps. With them, nothing committed may lie in a leap. In the diff nothing checks that a leap had a cause. Simulated users never pick a cursor inside one, so only stories cover that. |
| Mutants 23d, 23f, 23g; the model `histories` for `revival` | They follow the new rule. The model leaves out nodes that follow a descendant, so it says nothing of `mayFollow`. |
