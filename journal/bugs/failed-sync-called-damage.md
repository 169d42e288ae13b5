# A failed sync made two nodes discard their Raft logs, or report lost records

**Fixed.** What a disk has failed to sync is cut off, and never read as damage.

**Found by** an independent test of the core, with thin storage that ran out under two nodes.

**How it showed.** After a failed sync of the Raft log on two voters, both replaced their logs, and over half of the acknowledged events were only "unsure" after `recover`. After one of the log, shards stayed down until `accept-loss`, though nothing was lost.

**Cause.** On ext4, blocks whose write-back has failed give `EIO` past the page cache until a remount. A start took any failed read for damage. Damage may strike one disk, but a failed sync may strike all.

**Fix.** The process whose write fails truncates the file to what it had synced (`storage/unsynced.go`). In case it dies first, the note has the synced length of each growing file, and a failure now takes only the proof out of it. A start that can't read such a file cuts it there.
Where neither helps, the finding is [taken back](a-loss-was-never-taken-back.md) once the file reads whole.

**Rejected.** Taking every unreadable tail for a torn one. A read that failed for a moment on two nodes would then lose acknowledged records in silence.

**Cost.** One more write to the note in memory for each sync of the Raft log.

**What remains.** A process without a note that is killed between the failure and the truncation still counts as the one bad disk.

**Tests.** `TestAFailedSyncOfTheRaftLogCostsNoSyncedItem`, and `TestAFaultAtAnyStep`, which runs the real storage code while one write, sync, rename or deletion after another fails or is cut short. `-fault-steps 9999` tries them all.
