# A killed upload keeps deleted events in a directory for ten minutes

**Open.** Rank 199: If a node is killed while it uploads to an archive in a directory, events that are then deleted stay there in a temporary file for at least ten minutes. That is longer than promised if `--pack-after` is under 50 s. No reader sees them.

**Found by** [the last check of the promises](../reviews/the-promises-at-ac492701.md), in an upgrade under faults. A script that kills a node in an upload showed it in two runs of two, and at a2e46cfa too. It passed without the kill.

**Cause.** A listing removes a temporary file only once it is ten minutes old, whatever `--pack-after` is.

**What was tried.** No fix. That age could follow `--pack-after`, but then a slow upload's file would be removed under it, again and again. That needs a trial on a slow disk.

**Test.** `TestAnAbandonedUploadGoesInTimeForAShortPackAfter` is expected to fail.
