# A listing passed off an unsure event as a stream's last

**Found by** an independent test of recovery.

**How it showed.** After `recover`, `ListStreams` gave the cursor and time of an event that was never committed, with no mark. An append with that cursor as `if_last` was refused.

**Cause.** The listing copied the last record as it was. Only the look-up of a head knew of unsure records.

**Fix.** Such a stream has the mark `unsure`, no time, and the cursor that a conditional append must name. It stays listed: the event may have been acknowledged, and a new namespace over no streams needs no confirmation before it drops events.

**Cost.** A new field in `StreamInfo`. Older clients get the cursor, but not the mark.

**Tests.** `TestAListingPassesOffNoUnsureEventAsAStreamsLast` and `TestAListingMarksAnUnsureLastEvent`.
