# A retry of old parked events hid later gaps

**Fixed.** Every gap makes a new notice.

**How it showed.** An independent test of groups found it. After `group retry` of 50 events that had aged out, five new ones aged out with no resync.

**Cause.** As for [the first of its kind](group-skips-events-with-no-gap.md). Each missing event also raised the last gap's offset, past the end of the log.

**Cost.** More resyncs.

**Test.** `TestARetryOfParkedEventsThatAreGoneHidesNoLaterGap`.
