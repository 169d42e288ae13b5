# After an accepted loss, a registry watcher was told to resync twice

**Fixed.** The writer appends a record that does nothing before it gives out any snapshot.

**How it showed.** A watcher of a service got its resync after `accept-loss`, and resumed from that cursor before the shard had another record. It was told to resync again. [The audit](../reviews/independent-check.md) found it.

**Cause.** A watcher that had seen the lost changes can have the same cursor, and that one must resync.

**Fix.** With one more record, a cursor from after the loss is above all of those. It is a refusal without a producer, which every release applies alike, so cursors keep their format.

**Cost.** One offset at each fork, and one commit before the first snapshot.

**Test.** `TestAWatcherThatResumesFromItsResyncAfterALostStateGetsNoSecond`.
