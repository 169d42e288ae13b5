# A quota that refuses took no append at 81% of it

**How it showed.** An independent test of the core found it, with no fault. After a deletion, a namespace of 812 kB was said to use 1,292 kB, for good.

**Cause.** An older table still lists a pack that was written again with the next. The estimate counted that pack, and then the rest of the larger one by its share of offsets. [The earlier fix](quota-counts-a-repacked-event-twice.md) only kept trims from using it.

**Fix.** An extent that lies within a later one is left out, and what only partly overlaps is read.

**Test.** `TestAQuotaRefusesNothingForEventsThatWerePackedTwice`.
