# A purge that took longer than 12 times `--pack-after`

With `--pack-after 2s`, an independent check found trimmed events in packs after 44 and 46 s, where 24 was documented. They were gone after 58 and 54 s. That was 20 of 4,196 removed events in one run, and 24 of 3,546 in another. [The likely cause](../bugs/short-pack-after-purges-late.md) was found later, after these guesses.

| guess | result |
| --- | --- |
| [One slow save of the manifest](../bugs/one-slow-save-held-up-deletion.md) | Wrong: the second run had that fix. |
| The purge waits for retention's reports, or for a checkpoint | Wrong without faults. Reports are at most a second apart, and a purge that is due forces a checkpoint. `TestADeletionLeavesTheDisksWithinTwelveTimesPackAfter` passes. |
| The disk's own pauses, which don't shrink with the flag | Not tested. The purger works a fifth of the time, stands still while the node gives way, and rests for 5 s after a round that left work. The keeper rests for up to 2 s. |

In both runs the trims that the check lists came seconds before faults of the disks, on a machine that was short of CPU. A later run with `--pack-after 5s` found none of 3,092 late.
