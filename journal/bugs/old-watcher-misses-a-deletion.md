# A b18acb5 watcher was not told that its stream was deleted

**Fixed.** It gets a resync in place of the deletion.

**How it showed.** An independent test of upgrades watched a stream with the old program. It got the old stream's event and then the new one's, with nothing between.

**Cause.** The node left out the record that such a client can't decode.

**Cost.** Such a watcher reads a page of the log for each deletion. The simulator's checker takes a deletion as cause for its resync.

**Tests.** `TestAWatcherFromBeforeDeletionsGetsAResyncForOne`.

**Since then** nodes [refuse that client's watches](old-clients-cursor-repeats-events.md). The resync and its test are gone.
