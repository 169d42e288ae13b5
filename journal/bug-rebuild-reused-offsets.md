# A rebuild could give out offsets again, or lower ones

**How it showed.** A rebuild from the founders' first map marked no loss, and began at offset 0 again. And a second rebuild, from a map that lacked the first and a loss accepted after that, went on below the offsets given out since.

**Cause.** The map's field for an abandoned epoch uses 0 for none, so epoch 0 was never abandoned. And only a rebuild raised the floor by the clock. An accepted loss skipped 2^40 beyond it, which the clock takes three days to make up.

**Fix.** In a rebuilt map, epoch 0 ends on a guess like any other. Every accepted loss of an epoch raises the floor by the operator's clock, and a shard goes on from the floor exactly. A fixed distance is skipped only if the clock is behind the shard.

**Tests.** `TestARebuildFromTheFirstMapReusesNoPosition` and `TestARebuildGoesOnAboveTheLossesThatItHasForgotten`.

**Cost.** After any such loss, offsets are above 10^14. The fixed distance is now 2^36, five days of the whole of Harborline's load in one shard, so that the clock makes it up in under five hours. Commands have a new field.
