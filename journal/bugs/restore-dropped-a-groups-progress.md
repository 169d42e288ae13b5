# A restore could drop a group's progress

**Fixed.** A restore imports one state machine after another, so every definition is committed before any progress is sent.

**How it showed.** `TestAGroupsProgressAndParkedEventsOutliveARestore` failed once in CI, and then four times in a few minutes on starved cores. In some shards the restored group began again from its start, and had forgotten its parked events. Nothing was skipped.

**Cause.** The shards were restored side by side. A writer that got a group's progress before another shard had its definition took the group for deleted, and dropped the progress.

**Wrong guess.** That the member's last acknowledgements had been lost as it left. That was [a bug too](clean-leave-repeated-events.md), but couldn't explain the parked event, which had been committed.

**Test.** `TestARestoreKeepsAGroupsProgressThoughItsDefinitionComesLate`.
