# A read forgot its start at the gap of a restored or unsure cursor

**Fixed.** The gap's `Resume` keeps the cursor's start, as that of every other gap does.

**How it showed.** An independent test restored a saved cursor whose `since` had been still ahead. The read after its gap got an event from before that time. None was skipped.

**Cause.** The client reports this gap without asking a node, and returned before the line that adds the start.

**Cost.** None.

**Test.** `TestAStartThatIsStillAheadOutlastsTheGapOfARestoredCursor`.
