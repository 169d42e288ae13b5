# In a read of a shard, a registry change's cursor forgot a start that was still ahead

**Fixed.** The cursor of each record without a time keeps the read's start, as in a watch.

**Found by** an independent test of `since` and `until`.

**How it showed.** A read of a shard began at a time ten minutes ahead, and went on from the cursor of a registration. It got an event from before that time, against promise 85.

**Cause.** `Page.beginAt` put the time in the page's cursor only.

**Cost.** Those cursors are a few bytes longer.

**Test.** `TestTheCursorOfARegistryChangeKeepsAStartThatIsStillAhead`.
