# A cursor that was given halfway through a leap got a needless resync

**Fixed**, before any release had [skips](../skipping-between-epochs.md). An independent test's seeds found it, about one in 4,000. Nothing was lost.

**Cause.** If a planned epoch must open before the shard can leap, and only the writer had the last record, a cursor at that epoch's start may be a forgotten epoch's, so it gets a resync. But a replica that had not restarted took its state to that start, and gave it to its own watchers.

**Fix.** No state moves while the shard is halfway through such a leap. That epoch is sealed and serves nobody, and the next close takes the state past both.

**Test.** `TestAWatcherIsGivenNoCursorHalfwayThroughALeap` failed under L3 before.

**A fault of the scenarios** failed as many seeds in the same way. They made up cursors at random, also inside the skip before an epoch that the epoch store had yet to record, which then became a leap. No reader can have such a cursor, so they no longer pick one.
