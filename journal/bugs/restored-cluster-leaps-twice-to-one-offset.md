# Where offsets were ahead of the clock, two starts on the same copies leapt to one offset

**Found by** an independent test of vouching and of copied directories.

**How it showed.** A restored cluster was twice put back from the same copies. Both runs gave the same offsets, and the second took the first's cursor.

**Cause.** With the clock behind, a leap went a fixed distance.

**Fix.** It adds the clock's floor, modulo three days.

**Test.** `TestLeapsFromOneEndAheadOfTheClockLandApart`. The script passes unchanged.

**Cost.** Such a leap takes up to 2^40 more offsets, of the 2^53 that are exact in JSON.

**What remains.** [The later leap may be the lower](second-leap-ahead-of-the-clock-lands-lower.md).
