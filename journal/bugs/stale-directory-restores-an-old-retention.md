# A backup of a stale directory restored a retention that had since been lengthened

**Found by** a reading of the code.

**How it showed.** A node was killed while a namespace kept events for 2 s, and the others raised that to 90 days. A cluster that was restored from the dead node's directory dropped the event within seconds, unasked.

**Cause.** The restore confirmed the backup's namespaces itself, also those of a backup between `recover` and `confirm-recovery`.

**Fix.** Such backups say that their namespaces are unconfirmed, and so do the archive's snapshots of that time. The restore's claim then takes the same pin as [a recovery](../confirming-a-recovery.md). Every backup of directories counts, since even all of them may lack word that the last change was committed.

**Test.** `TestAStaleDirectorysRetentionDropsNoRestoredEvent`.

**Cost.** Such a restore needs `confirm-recovery`. Until then the disks fill, and `--max-bytes` refuses events, also the restore's own.
