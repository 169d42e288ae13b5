# A recovery within seconds of a restore put fencing tokens hours ahead of the clock

**Found by** an independent test of [the fix for restores after a leap](restore-after-a-leap-lowers-fencing-tokens.md).

**How it showed.** A backup with two losses was restored, and the cluster recovered at once. Its tokens were then 4.5 h ahead, and another restore of that backup gave lower ones.

**Cause.** Each restored loss skipped 4 s of the clock. A guessed end that is at all beyond the floor then skips 2^36.

**Fix.** A loss skips a quarter of a second, and a restore ends only once the clock has passed its offsets, unless they were far ahead to begin with.
To have a guessed end skip only a little near the floor was weighed, and is unsafe. After `--above` the floor stands still, so an end close to it may have been followed by weeks of writes.

**Test.** `TestARestoreOfLossesEndsBehindTheClock` and `TestARecoveryJustAfterARestoredLossStaysWithTheClock`.

**Cost.** A restore that would take a few seconds waits up to a quarter of a second for each loss in a shard, or a minute if its backup or `--above` is that far ahead.
