# With a short `--pack-after`, removed events leave the disks late

**Open.** Rank 346: If `--pack-after` is only seconds, trimmed and deleted events can stay on the disks for about a minute beyond twelve times that. No reader sees them.

**How it shows.** [An independent check](../measurements/slow-purge-under-load.md) found them after 44 s, where 24 were promised. The simulator shows only a small overrun, which may have another cause: 4.9 s in place of 4.8 if the writer crashes just after the deletion. Stalled, slow and full disks made none there.

**Cause.** Not known for the long case. Some steps take a fixed time, which doesn't shrink with the flag: the writer's reports, and the purger's rests.

**What could be done.** Time each step in a real run with faults of the disks. The simulator has no purger.

**Test.** `TestADeletionLeavesTheRunningDisksInTimeThoughItsWriterCrashes` is expected to fail.
