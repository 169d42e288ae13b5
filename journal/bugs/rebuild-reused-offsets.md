# A rebuild could give out offsets again, or lower ones

**How it showed.** A rebuild from the founders' first map marked no loss, and began at offset 0 again. And a second rebuild, from a map that lacked the first and a loss accepted after that, went on below the offsets given out since.

**Cause.** The map's field for an abandoned epoch uses 0 for none, so epoch 0 was never abandoned. And only a rebuild raised the floor by the clock. An accepted loss skipped 2^40 beyond it, which the clock takes three days to make up.

**Fix.** In a rebuilt map, epoch 0 ends on a guess like any other. Every accepted loss of an epoch raises the floor by the operator's clock, and a shard goes on from the floor exactly. A fixed distance is skipped only if the clock is behind the shard.

**Tests.** `TestARebuildFromTheFirstMapReusesNoPosition` and `TestARebuildGoesOnAboveTheLossesThatItHasForgotten`.

**After an independent review.** A second rebuild, from a map that had the first but not the epochs opened after it, gave the very same position again if its clock was no later. Such a rebuild now raises the floor by twice the fixed distance. And a clock that was barely ahead of a shard skipped almost nothing, so at least a second's worth, 2^22, is now skipped.
The tests are `TestASecondRebuildReusesNoPositionThoughItsClockIsNoLater` and `TestAClockThatIsBarelyAheadOfAShardStillSkipsFar`. A map that lacks the earlier rebuild itself still has only the clock to go by.

**Cost.** After any such loss, offsets are above 10^14. The fixed distance is now 2^36, five days of the whole of Harborline's load in one shard, so that the clock makes it up in under five hours. Commands have a new field.
