# A checkpoint that came back after its loss was accepted left the replicas with different registries.

**How it showed.** In a story, every copy of a shard's checkpoint was damaged, and the operator accepted the loss. One node then started with its old checkpoint again. It listed an instance that was given up, and the other two didn't.

**Cause.** The writer skips the loss, and followers that are behind take its checkpoint. A node that started from a checkpoint beyond the loss was not behind, and nothing compared its state with the writer's.
The map's list of losses can't tell: records are also given up when every replica has applied them, and the state then rightly keeps their effect.

**Fix.** The map records that a writer did skip: the shard's **fork**, an epoch and an offset. Each state carries the epoch of its own last fork. One that is past that offset without it is void: it is not loaded, sent or kept in memory, by a writer or anyone else.
Comparing with the writer alone would not do, since the node with the old checkpoint may be the writer.

- The writer proposes the fork only once it has caught up. An old accepted loss would otherwise void checkpoints that are merely unreadable for a while.
- Until the map has it, the writer's state is not saved, sent or answered from, and it is dropped if the epoch ends first. The map takes a fork only while its epoch is open.
- A follower whose map lacks the writer's fork takes no confirmation, and so answers nothing.
- Subscriptions at a node whose state skips or is dropped are ended. They resume, and get their resync from the state that counts.

**Tests.** `TestACheckpointThatComesBackAfterItWasGivenUpSplitsNoRegistry`, which was expected to fail and now passes as it was, `TestAWriterThatFindsACheckpointWhichWasGivenUpDoesNotServeFromIt`, `TestAShardGoesOnIfOnlyCheckpointsThatWereGivenUpAreLeft`, `TestAnEarlierLossGivesUpNoLaterCheckpoint`, `TestNobodyAnswersFromAForkThatTheMapLacks` and `TestAFollowerThatHasNotHeardOfAForkAnswersNothing`.
They caught each of nine mutations of the fix. [An independent review](../reviews/of-forks.md) found two bugs in it, and added `TestAWatcherIsToldNothingOfAForkThatTheMapLacks` and `TestLossesInARowCostOnlyWhatWasAcceptedAndOldDisksCostNothing` (slow).

**Cost.** The peer protocol is version 10, so nodes of version 9 can't run beside these. The map, its commands and checkpoints have a new optional field each, and older disks are read as they are. A loss that was skipped before the upgrade has no fork, and is not guarded.
After a loss or a rebuild, a shard serves one commit of the epoch store later, and needs that store until then. A node decodes a checkpoint from its disk before sending it, if the shard has ever forked.
