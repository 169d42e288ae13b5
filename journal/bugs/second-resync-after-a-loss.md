# After an accepted loss, a registry watcher can be told to resync twice

**Open.** Rank 368: After `accept-loss`, a watcher of the registry can be told to resync twice.

**How it shows.** A watcher of a service gets its resync after `accept-loss`, and resumes from that cursor before the shard has another record. It is told to resync again, though it has missed nothing. Each resync has a true snapshot, so no answer is wrong. [The audit](../reviews/independent-check.md) found it, and the guarantees gained a sentence for it. An independent review of the documents added the test.

**Cause.** A watcher that had seen the lost changes can have the same cursor, and that one must resync.

**What was mended.** After `recover`, the shard skips to an offset that no earlier watcher can have, so that cursor needs no resync (`TestAWatcherThatResumesFromItsResyncAfterALossGetsNoSecond`). It remains where `accept-loss` has given up a shard's state.

**What was tried there.** No fix. A cursor would have to say that it was given out after the loss, which changes its format.

**Test.** `TestAWatcherThatResumesFromItsResyncAfterALostStateGetsNoSecond` is expected to fail.
