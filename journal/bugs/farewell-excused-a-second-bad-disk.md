# After a clean stop, two bad disks elected a voter that lacked their entries, in silence

**How it showed.** An independent tester asked whether a voter that has its farewell, but has lost its Raft log, votes too soon. With one bad disk it doesn't. But suppose that the keeper lags, and the third voter comes back empty or blank too. In the simulator the store then went on from the keeper's old map, and reported no loss. It was not staged on real processes, where the keeper has the newer map within a moment.

**Cause.** A voter with a farewell never counted as [blank](two-lost-raft-logs.md), since it knows what it had. But once every voter had answered, it took the best of their logs, though that was older than the farewell.

**Fix.** Such a voter counts as blank unless its own log, or another voter's, is as new as its farewell. That goes for an old copy of its disk too. The model has one bad disk at a time, so it never reaches this rule, and was not changed.

**Tests.** `TestAFarewellThatNoLogMakesGoodExcusesNoSecondBadDisk` failed before, in all four cases. `TestAFarewellThatTheKeepersLogMakesGoodSparesARebuild` shows that nothing changes if the keeper has everything, as did a run on real processes.

**Cost.** Those two bad disks now take `accept-loss`, even if the missing entries were never committed.
