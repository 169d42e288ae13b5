# A restore from the archive obeyed a trim from after the last upload

**Fixed.** A restore replays from the furthest snapshot that the packs reach, or from the first record. If the packs lack a record after that, it refuses, and a backup then has the newest state and obeys no trim from beyond the packs. A node uploads up to its snapshot's checkpoint at once, and purges nothing until then. A collection keeps the newest snapshot that the packs reach. A saved cursor from beyond the end of another shard says resync.

**How it showed.** An independent test of the operator's tools appended a summary, trimmed what came before, and lost the cluster between a snapshot and the next upload. The stream came back empty, with exit 0.

**Cause.** A snapshot has the newest checkpoint, which may be well ahead of the packs. The restore took that for the state at their end.

**Cost.** About one more upload for each shard in an hour, partly read from the shared log. A restore that falls back reads the packs since that snapshot a third time. An earlier release's archive may have only snapshots that are ahead, and then restores by way of `backup --from-archive`. Uploading before the snapshot was rejected: no pack may precede an era's first snapshot, and the checkpoint moves on meanwhile.

**Tests.** `TestARestoreObeysNoTrimFromBeyondThePacks`, `TestARestoreRefusesAStateThatThePacksDoNotReach`, `TestARestoreReplaysWholePacksInPlaceOfASnapshotBeyondThem` and `TestTheSnapshotsThatARestoreMayNeedAreKept`. Also `TestACursorFromBeyondTheRemainsSaysResync`. Each seed with an archive compares the restored state with a replay of the committed records.
