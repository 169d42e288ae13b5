# A backup of a stale directory restores a retention that had since been lengthened

**Open.** Rank 115: `backup --data` of a node that missed a change of namespaces has their old settings, so the restored cluster drops events by a retention that had since been lengthened. Check `namespace list` straight after such a restore.

**How it shows.** A reading of the code found it. A node is killed while a namespace keeps events for 2 s, and the others raise that to 90 days. A cluster that is restored from the dead node's directory drops the event within seconds, unasked.

**Cause.** `salvage/disks.go` takes the namespaces from the newest map that it was given, and the restore confirms them itself. By a reading of the code, a backup between `recover` and `confirm-recovery` does the same.

**What could be done.** Mark such a backup's namespaces as unconfirmed, and have the restore hold them as `recover` does (`shardmap/unconfirmed.go`).

**Test.** `TestAStaleDirectorysRetentionDropsNoRestoredEvent` is expected to fail.
