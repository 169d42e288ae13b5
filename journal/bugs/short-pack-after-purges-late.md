# With a short `--pack-after`, removed events left the disks late

**Found by** [an independent check](../measurements/slow-purge-under-load.md), after 44 s where 24 were promised. Its trims came just before faults of the disks.

**Causes.** Three waits didn't shrink with the flag.

| wait | fix |
| --- | --- |
| A home that is no replica has no state, so it purged no trim until its probation was over. That follows a stuck disk, and lasts from 4 s to 17 minutes. | It takes the trims from its copy of the checkpoint. |
| A purge takes four of a node's reports, a second apart. | They are at most `--pack-after` apart. |
| The packer and the purger rested for 5 s after a round that left work. | They rest for at most half of `--pack-after`. |

Only the first can explain a minute. The check's runs can't be played again, so that it did is an inference. A real run of five nodes with pauses and no faults of the disks purged 2,786 deletions within 13 s even before the fix.

**Cost.** Such a home decodes its checkpoint for each batch of trims, and keeps them in memory.

**Tests.** `TestADeletionLeavesAHomeOnProbationInTime` and `TestADeletionLeavesTheRunningDisksInTimeThoughItsWriterCrashes`. The shorter rest has none.
