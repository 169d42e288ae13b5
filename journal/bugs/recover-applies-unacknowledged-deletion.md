# A recovery obeyed a deletion that was never committed

**Fixed.** No unsure trim or deletion removes anything, and `tideline confirm-recovery` lists them.

**How it showed.** An independent check of the promises had a writer that was cut off number a deletion without a condition. The others went on, and reads had the stream's three events. After `recover` from that writer, all three were gone.

**Cause.** [An earlier fix](refused-deletion-after-a-recovery.md) left out only deletions with a condition, so that acknowledged erasures would not come back. But an erasure can be repeated, and a wrong one can't be undone. Salvage had its own copy of the rule.

**Fix.** `Shard.IsVoid` covers every unsure trim and deletion. Nodes and salvage apply records through one `operation.Applier`. A backup from directories keeps such events, marked unsure, and lists their streams.

The list is read from the unsure records when it is asked for, so no checkpoint changes. Each entry has a cursor for `trim`, since a second deletion would take newer events too.

No cluster version is needed. A loss follows every unsure record, and beyond a loss all replicas take the writer's state.

**Cost.** An acknowledged trim or deletion from just before the failure may be undone until the operator repeats it. In a backup from directories that can be any of the last half minute. So the tests of such backups now close the epochs of their trim and deletion first.

**Tests.** `TestAnUnsureTrimOrDeletionRemovesNothing` replaces a story that demanded the old behaviour. Also `TestAnUnsureTrimIsListedUntilItIsRepeated` and `TestADeletionThatMayHaveBeenRefusedLeavesItsEventsAsTheyWere`.
