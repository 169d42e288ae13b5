# A read since a time failed if a trim raced it

**How it showed.** An independent test of the core found it. Beside steady trims, 14 of 82 reads with no cursor got `OUT_OF_RANGE`.

**Cause.** The time was turned into a cursor, and a trim overtook that.

**Fix.** The read seeks again. A watch still gets a resync, as it does for a trim a moment later.

**Test.** `TestAReadSinceATimeOutlastsTheTrimsThatRaceIt`.
