# A restore gave lower fencing tokens than the old cluster, if that had leapt since the backup

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster that came of two restores was backed up, and then vouched for. A restore of that backup gave offsets up to three days' worth below the old cluster's.

**Cause.** A restore went on 2^36 above its backup, which is four and a half hours of the clock. So a backup of a cluster that had lately skipped put the new one ahead of the time of day. There [a leap goes up to 2^40](restored-cluster-leaps-twice-to-one-offset.md), beyond the next restore. A recovery that had forgotten such a leap landed below it too, and two restores of one backup at the same offset.

**Fix.** If the backup's offsets were with the clock, the restore goes on 2 s above the clock. If they were ahead, it skips 2^44 and the backup's age. A recovery that is ahead skips 2^42.

**Test.** `TestARestoreLandsAboveTheLeapsThatFollowedItsBackup`, `TestALaterRestoreOfOneBackupLandsHigher` and `TestARecoveryLandsAboveALeapThatItHasForgotten`.

**Cost.** A line of clusters that `--above` or a wrong clock has put ahead passes 2^53 after 500 restores.

**What remains.** Ahead of the clock, [fixed distances cover only so many leaps](second-leap-ahead-of-the-clock-lands-lower.md).
