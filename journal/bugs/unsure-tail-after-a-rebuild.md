# After a rebuild, a deposed writer's write was acknowledged, and two holders had the same fencing token

**How it showed.** A writer numbered a claim to a lock, and was deposed. The next epoch granted the lock to another at the same offset, and then lost its disks.
After a rebuild from the deposed writer, the first claim was acknowledged, and both holders renewed the same incarnation. Watchers got such records before their resync.

**Cause.** A guessed close counted as a commit of all that it kept. But the lost store may have closed that epoch earlier, and given its last offsets to other writes.

**Fix.** A close says how far the log is known to be committed. If the epoch was open at a rebuild and ends on a guess, the map marks the rest as **unsure**.
Those records are kept, since they may have been acknowledged. A write that is pending there is interrupted, and the repeat of one is answered "unknown" (`shardlog/admit.go`).
Registrations that began there are ended. A watch, live or behind, treats the range as part of the loss that follows it.

An independent review found two more ways in.

- A conditional append that named an acknowledged event, which was lost, held if an unsure event of the same stream had that offset. A cursor has no epoch to tell them apart.
  Such a stream's head now counts as the end of the loss, which is the cursor that a read's error gives (`node/head.go`). That also refuses a caller whose event is the one that was kept.
- A survivor's checkpoint could be from an epoch that its saved map lacked, and its offset was taken for the old epoch's commit, so a watcher got a dropped record with no resync.
  A restarted replica now reads its checkpoint's epoch before it answers the seal of a rebuilt epoch, and says whether its commit is sure (`shardlog/seal.go`). If none is, the whole epoch is unsure.

**Tests.** `TestAConditionTakesNoUnsureEventForTheOneThatItNames`, `TestACheckpointOfAForgottenEpochMakesNoDroppedRecordSure`, `TestASurvivorThatRestartsIsSureOfWhatItsCheckpointHas`,
`TestARebuildGivesNoFencingTokenTwice`, `TestARebuildAcknowledgesNoRepeatOfAnUnsureWrite` and `TestAWatcherGetsAResyncInPlaceOfUnsureRecords`.

**Cost.** Acknowledged writes can be unsure too: the last few if a survivor ran on, and those since its checkpoint, up to 30 s, if all restarted.
Their holders must register again, and watchers get a resync in their place, and a read returns them [only on request](unsure-records-read-as-history.md). The map, a close and the answer to a seal have new fields.
