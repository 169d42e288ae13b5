# An old copy forgot what its farewell had shown, and a restart hid the loss

**How it showed.** An independent tester of [an earlier fix](farewell-excused-a-second-bad-disk.md) restarted the old copy once, after status had said that the quorum was lost. In the simulator the store then went on without `accept-loss`, and an acknowledged offset was used again. It takes two bad disks and a keeper that lags, and was not staged on real processes.

**Cause.** The keeper gives a farewell to one boot only. The next boot found a damaged disk whose Raft log had entries, and so did not count as blank.

**Fix.** While a Raft log is older than a farewell said, each item that is saved carries the farewell's last term and index. A later boot counts as blank unless its log, or another voter's, is as new. This can only withhold a vote: it never shortens a restart check. The model has one bad disk at a time, so it never reaches this rule, and was not changed.

**Tests.** `TestAnOldCopyRemembersWhatItsFarewellSaidItLacks` failed before, in both cases. `TestAnOldCopyThatRestartsNeedsNoRebuildIfTheKeeperHasItsEntries` shows that the store still goes on if the keeper has everything.

**Cost.** Two fields of an item that were unused. The directory's format keeps its number, since an older build ignores them. They are synced with the term that Raft starts in, so a node that dies between hearing its farewell and that sync is still an old copy that nobody can tell from a sound one, as it would be after a crash.

An independent tester then found no bug in it on real processes, in 160 rounds of plain restarts and 163 with one bad disk. With a second bad disk it asked for `accept-loss` in five runs of five, also where the missing entries had never been committed.
