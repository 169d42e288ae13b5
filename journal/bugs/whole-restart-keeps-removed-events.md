# After a restart of all nodes, removed events stay in the archive

**Open.** Rank 340: After a restart of all nodes, older events that are deleted or expire stay in the bucket until `tideline archive claim`. After a drill or a `recover` they may stay until `archive discard` has removed the other history's objects. No reader sees them.

**Found by** an independent review of the docs and the journal.

**How it shows.** Status gives the advice, and ArchiveHeld fires. Saved data comes before erasure.

**Why it stays.** [No rule can tell the two cases apart](../other-histories-in-the-archive.md#what-no-rule-can-do).

**Its rank.** [An independent review](../reviews/of-what-no-system-can-do.md) agreed that this is a delay: erasure waits for a command that status names, and no reader sees the events.

**Test.** `TestDeletedEventsLeaveTheArchiveAfterAWholeRestart` is expected to fail.
