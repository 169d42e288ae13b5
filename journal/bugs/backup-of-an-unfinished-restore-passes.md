# A backup of a half-restored cluster passed for complete

**Found by** an independent test of backups and restores.

**How it showed.** A restore was killed, and the nightly backup then replaced the file that it had been given. Most of 40,000 events were gone from both.

**Cause.** Only the status knew that a restore had not ended.

**Fix.** A cut says so, and the backup's end. The command then fails, and leaves `FILE.incomplete`. A backup of directories goes by their map, unless a Raft log has the restore's end beyond it. An archive's snapshots say so too, and are saved anew at the end. `restore --from-archive` refuses such a one.

**Cost.** None.

**Tests.** `TestABackupOfAnUnfinishedRestoreReplacesNoCompleteOne`, `TestABackupOfDirectoriesIsCompleteOnlyIfTheirRestoreHadEnded` and `TestTheArchiveOfAHalfRestoredClusterSaysSo`.
