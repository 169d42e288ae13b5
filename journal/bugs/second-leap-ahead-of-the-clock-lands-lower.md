# Where offsets are ahead of the clock, a second start on the same copies may give lower fencing tokens

**Open.** Rank 175: If `--above` or a wrong clock has put offsets ahead of the time of day, a second start on the same copied directories may give lower fencing tokens than the first. So may a recovery or a restore that knows nothing of several such starts or `vouch`es. Restore from a backup, with `--above`.

**Found by** reading [the fix for equal leaps](restored-cluster-leaps-twice-to-one-offset.md).

**Cause.** Only the clock tells the two starts apart. Its part in the leap begins again every three days, and once it has passed the end the leap is to the clock itself.

**Tried.** [A restore](restore-after-a-leap-lowers-fencing-tokens.md) and [a repeated leap](repeated-vouch-puts-tokens-ahead-of-the-clock.md) no longer get ahead, [with one exception](recovery-just-after-a-restore-jumps-ahead.md), and within 64 s of the clock the later leap is the higher. Further ahead, a recovery clears three forgotten leaps until the clock reaches its map's floor, and a restore fifteen.

**Why no rule on the end and the clock can do more.** A leap must land near the clock once that has reached the end, or it is above the next restore. If later leaps are to be higher, all earlier ones must then fit in that little room above the end, and none would clear what the lost records used.
Always adding the whole floor keeps the order among leaps, but not with restores, and a year after the floor's origin 68 leaps would use up the numbers that are exact in JSON.
The map could keep the cluster's lead over the clock, and every backup and archive with it. That is not built.

**Test.** `TestALaterLeapFromOneEndLandsHigherOnceTheClockHasPassedIt` is expected to fail.
