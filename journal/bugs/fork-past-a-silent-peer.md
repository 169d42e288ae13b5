# A writer that had missed its peers once went on without a lost record, and voided their states, which had it.

**How it showed.** In a story, every copy of a registration's record was lost and given up, but each replica's state still had the instance. Then the writer's checkpoint was damaged, all three restarted, and the writer's first question to each peer was dropped. The instance was gone from every node.

**Cause.** With no answer, the writer rightly replayed the log instead, and noted that it had asked. It still believed that when it came to the loss, so it skipped without asking again. Before [forks](checkpoint-back-after-accept-loss.md) nothing voided the others' states.

**Fix.** A replay that reaches an accepted loss asks every member again.

**Test.** `TestAWriterThatMissedItsPeersOnceAsksAgainBeforeItForks`, which failed first.

**Cost.** Such a writer now waits for a member that is silent, as one does that starts at a loss.
