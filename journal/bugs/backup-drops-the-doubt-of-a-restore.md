# A backup without a cluster missed the latest change of doubt

**Found by** an independent test of the backup fixes, by reading.

**How it showed.** A restore ended with its state in doubt, and the nodes were killed. `backup --data` passed that state for sure. And an archive kept a doubt for up to an hour after `confirm-recovery`.

**Cause.** A disk's map may lack its last entry. The backup looked there for the restore's end, but not for the doubt that it begins. No snapshot followed a change of doubt alone.

**Fix.** The backup takes the doubt from that entry, and a shard saves a snapshot when its doubt changes.

**Cost.** One more snapshot of each shard at `confirm-recovery`.

**Tests.** `TestABackupOfDirectoriesHasTheDoubtWithWhichTheirRestoreJustEnded`, which failed 8 of 14 runs before, since a later entry hides the bug, and `TestTheArchiveFollowsTheDoubtAfterARecovery`.
