# Records that could not be read for a while were reported as lost, and `accept-loss` would give them up.

**How it showed.** [A review](../reviews/of-deleting-data.md) suspected it. With three real nodes, one record was made unreadable in every copy and then restored. `accept-loss` went on offering to give it up for 32 s. On a large disk that would be hours.

**Cause.** One failed read took records out of what a disk holds, even if the whole device was failing. Only the scrub's next pass brought them back, and only a restart a checkpoint. A node also remembered a loss for 5 s, and would accept it, though its own disk had the records again.

**Fix.**
- Before a node gives up a file whose read has failed, it checks that the device can read another. If not, it stops with nothing given up, as after a failed sync. Its peers then wait for it, and report no loss.
- Until its damage is mended, a disk tries its damaged log files and checkpoints again and again, a second or more apart (`storage/reread.go`).
- A node looks on its own disk before it lists or accepts a loss of records.

A file that still fails, on a device that reads others, can't be told from one with bad sectors. It is reported as lost, and only the operator can decide.

**Another way in,** found by [a later review](../reviews/of-unread-records.md#a-second-review). A node remembered a loss for 5 s, and accepted it though a peer had the records again, or though it or a peer had the checkpoint again. Now a node that is told to accept a loss first asks every member once more, and gives up only what none has. That costs one round of questions, and such a loss can't be accepted while a member is silent. Status may still list it for those 5 s. `TestARecordThatAPeerCanReadAgainIsNotGivenUp` and `TestACheckpointThatARunningNodeCanReadAgainIsNotGivenUp` failed before.

**Tests.** `TestADeviceThatCanReadNothingStopsTheStoreAndCostsNothing`, `TestRecordsThatCouldNotBeReadComeBackWithoutTheScrub`, `TestACheckpointThatCouldNotBeReadComesBackWithoutARestart` and `TestARecordThatARunningNodeCanReadAgainIsNotGivenUp` each failed before. With the three real nodes, the loss was gone after a second.

**Cost.** If all reads fail under every node, the cluster now stops until they work again, though it could have taken appends. A damaged disk reads its damaged files for up to a fifth of the time, until its repair is done.
