# After a rebuild, a deposed writer's write was acknowledged, and two holders had the same fencing token

**How it showed.** A writer numbered a claim to a lock, and was deposed. The next epoch granted the lock to another at the same offset, and then lost its disks.
After a rebuild from the deposed writer, the first claim was acknowledged, and both holders renewed the same incarnation. Watchers got such records before their resync.

**Cause.** A guessed close counted as a commit of all that it kept. But the lost store may have closed that epoch earlier, and given its last offsets to other writes.

**Fix.** A close says how far the log is known to be committed. If the epoch was open at a rebuild and ends on a guess, the map marks the rest as **unsure**.
Those records are kept, since they may have been acknowledged. A write that is pending there is interrupted, and the repeat of one is answered "unknown" (`shardlog/admit.go`).
Registrations that began there are ended. A watch, live or behind, treats the range as part of the loss that follows it.

**Tests.** `TestARebuildGivesNoFencingTokenTwice`, `TestARebuildAcknowledgesNoRepeatOfAnUnsureWrite` and `TestAWatcherGetsAResyncInPlaceOfUnsureRecords`.

**Cost.** Acknowledged writes can be unsure too: the last few if a survivor ran on, and those since its checkpoint, up to 30 s, if all restarted.
Their holders must register again, and watchers get a resync in their place, though a read still returns them. The map and a close have new fields.
