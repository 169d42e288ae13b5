# `tideline watch`, resumed inside a snapshot, left dead instances with its consumer

**How it showed.** A consumer stopped after the first line of a snapshot, and that instance then ended. The resumed watch printed nothing that removed it.

**Cause.** The watch did get a new snapshot, but only a resync has a heading, so nothing said that it replaced the first.

**Fix.** A watch that was given a cursor prints every snapshot as a resync.

**Test.** `TestAWatchThatIsResumedInsideASnapshotSaysResync`.

**Cost.** None.
