# An idle pipeline's pulse came a little less often than every 100 ms

**How it showed.** In a check from outside, 85% of the gaps between pulses were over the promised 100 ms. The median was 101 ms.

**Cause.** The timer ran for the whole interval, from when the last pulse had been sent.

**Fix.** It runs for three quarters of it.

**Test.** `TestAnIdlePipelinesPulseHasTimeToSpare`.

**Cost.** An idle pipeline gets a third more pulses.
