# An epoch was closed without its last records, though two of its disks were known to be bad

**How it showed.** An independent tester of the core found it. An event was acknowledged while the third replica was down. One of the two came back empty, and the other with that record damaged, which it logged. Status passed, the event was gone, and the next one got its offset, in 3 runs of 3. Promise 62 wants that reported.

**Cause.** A recovery took a disk for damaged only if the shard's own records had a gap. A disk that has lost the last ones shows none.

**Fix.** A restarted replica that says that its log of records is damaged counts as a bad disk. With two, and no other proof of the end, the epoch waits for `accept-loss`.
Status now lists a disk until it has forgotten its damage, so that this can't count against the next bad disk. The model has one bad disk at a time, and was not changed.

**Tests.** `TestDifferentDamageOnEveryReplicaHeals` crashed all three replicas, and wanted the epoch to end with no operator. Its disks were just as they would be with a tenth event lost, so it demanded this bug. It now leaves the nodes running, and `TestDifferentDamageOnEveryCrashedReplicaIsReportedAndLosesNoRecord` has the crash. An independent review found the old test wrong, and these as strict. The new ones are `TestAnEpochWhoseLastRecordIsDamagedOnItsTwoDisksEndsOnlyAsALoss` and `TestStatusListsADiskUntilItsDamageIsForgotten`. With the tester's script the loss is now reported, and one damaged disk still costs nothing.

**Cost.** A disk doesn't know which shards its damage hit. So if two bad disks restart together, every shard that is open on both waits for `accept-loss`, and its watchers resync, though it may have lost nothing. What the disks still hold is kept. A data directory has a new file, `sound.log`.
A first version counted any damage, and stopped shards whose checkpoints alone were bad.
