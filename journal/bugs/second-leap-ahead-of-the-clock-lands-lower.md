# Where offsets were ahead of the clock, a second start on the same copies could give lower fencing tokens

**Found by** reading [the fix for equal leaps](restored-cluster-leaps-twice-to-one-offset.md).

**Cause.** Only the clock tells the two starts apart. Its part in the leap began again every three days, and once it had passed the end the leap was to the clock itself. A recovery cleared only three forgotten leaps, and a restore fifteen.

**Why no rule on the end and the clock could do more.** A leap must land near the clock once that has reached the end, or it is above the next restore. If later leaps are to be higher, all earlier ones must then fit in that little room above the end, and none would clear what the lost records used.
Always adding the whole floor keeps the order among leaps, but not with restores, and a year after the floor's origin 68 leaps would use up the numbers that are exact in JSON.

**Fix.** The map keeps how far the offsets have been ahead of the clock, and every leap, accepted loss, recovery and restore lands at the clock plus that lead. `--above` and a restore set it at once. Otherwise the leader notes it once the clocks have been steady for a minute, which covers clocks that were wrong and a cluster that is upgraded. Each shard has a copy, so the archive's snapshots carry it, and a backup has it in its end.

**Weighed.**

| option | why not |
| --- | --- |
| Note the lead in the leap itself. | Machines that boot with an old date, and get the true one later, would add that error to the lead at each such start. |
| Lower the lead once the clock has caught up. | A snapshot from before would then land above a later one. |
| Delete the three fixed distances. | The Raft logs of cluster version 3 replay through the first. The other two are all that protects a map or a backup of 0.4.0, which has no lead, and one whose clocks are behind. They now apply only there. |

**Test.** The tests of `shardmap/lead_test.go`, `TestStartsOnOneSnapshotGiveRisingTokensThoughOffsetsAreAheadOfTheClock`, `TestABackupCarriesTheLead`, and the search `leaps/flaw/the-lead-is-forgotten`.

**Cost.** A lead never falls, so clocks that were a year ahead at a cold start take a year of the 68 for which offsets are exact in JSON.

**What remains.** A snapshot or a backup from before the lead arose knows nothing of it, as it knows nothing of a later `--above`. The operator must then give `--above`.
