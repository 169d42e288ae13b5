# A recovery within seconds of a restore puts fencing tokens hours ahead of the clock

**Open.** Rank 176: `recover` or `accept-loss` within seconds of restoring a backup that has losses puts offsets hours ahead of the clock, so another restore of that backup gives lower fencing tokens. Give `--above`.

**Found by** an independent test of [the fix for restores after a leap](restore-after-a-leap-lowers-fencing-tokens.md).

**Cause.** Each restored loss skips 4 s of the clock. A guessed end that is at all beyond the floor then skips 2^36.

**What could be done.** Skip only a second's worth within 64 s of the clock, as a leap does. Nodes replay the earlier release's closes, so that must wait for the cluster version. It has not been tried.

**Test.** `TestARecoveryJustAfterARestoredLossStaysWithTheClock` is expected to fail.
