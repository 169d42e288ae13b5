# Where offsets are ahead of the clock, a second start on the same copies may give lower fencing tokens

**Open.** Rank 175: If offsets are ahead of the time of day, as they can be after a restore, a second start on the same copied directories may give lower fencing tokens than the first, or by chance the same. Restore from a backup, with `--above`.

**Found by** reading [the fix for equal leaps](restored-cluster-leaps-twice-to-one-offset.md).

**Cause.** Only the clock tells the two starts apart. Its part in the leap begins again every three days, and once it has passed the end the leap is to the clock itself.

**Tried.** Only by reasoning. Always adding the whole floor keeps the order, but a year after the floor's origin 68 leaps would use up the numbers that are exact in JSON.

**Test.** `TestALaterLeapFromOneEndLandsHigherOnceTheClockHasPassedIt` is expected to fail.
