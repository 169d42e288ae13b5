# A restore put heads and trims behind a loss that they had followed

**Found by** an independent test of backups and restores. It came from two fixes meeting.

**How it showed.** The old cluster had once accepted a loss. Streams that were trimmed, deleted or expired after that read cleanly there, and failed with `DATA_LOSS` after a restore. One with no event left had no head.

**Cause.** The restore wrote [all heads, trims and floors](../restoring-heads.md) first, and so before every loss.

**Fix.** Each is written just after the last loss that it followed (`backup/restoreheads.go`), or sooner if an event that it would remove comes first. A backup of a shard with a loss now says where its trims lie. Unless the new number of shards is a multiple of the old, floors need [more care](merged-shards-put-floors-before-a-loss.md), since they could pass other shards' events.

**Cost.** None without a loss.

**Tests.** `TestWhatWasRemovedAfterALossIsRestoredAfterIt` and `TestAFloorBeyondALossTakesNoRestoredEvent`.
