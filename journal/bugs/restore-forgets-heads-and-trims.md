# A restore forgot heads and trimmed starts

**Found by** an independent check of every promise.

**How it showed.** After a restore, `append --if-empty` began a finished stream again, and a read of a trimmed one no longer said `start_may_be_trimmed`.

**Cause.** A backup had only the events that were left.

**Fix.** It names each stream that has lost events, and each namespace whose floor has risen. The restore [removes something of each](../restoring-heads.md) before it appends the events.

**Tests.** `TestHeadsAndTrimmedStartsOutlastRestores`, `TestNoReaderGetsARestoredHead`, and the seeded round trip.

**Cost.** A backup also reads the stubs below the horizon. Both commands keep those streams' names in memory, and a restore takes one write for each. Backups of earlier releases have no heads.
