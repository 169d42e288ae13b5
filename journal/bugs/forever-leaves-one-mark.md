# After `--retention forever`, a first shorter retention hid almost nothing at once

**Found by** an independent test of storage, by reading.

**How it showed.** After 30 days, a retention of one day left all 30 for another day, though that is the advice for a full disk.

**Cause.** Without a table of namespaces, marks were a sixteenth of the retention apart. So there was only one.

**Fix.** From cluster version 3 such a map is marked every hour and thinned, as one with namespaces is. Events from before the upgrade have no marks, and count as written then.

**Cost.** Up to a few dozen marks for each shard.

**Test.** `TestAFirstRetentionAfterForeverHidesOldEventsAtOnce`.
