# `ReadLast` reported a loss to streams that began after it

**Found by** an independent test of recovery. It came from [the fix for emptied streams](read-last-misses-a-loss-after-a-removal.md), and was never released.

**How it showed.** Once any trim of a shard had aged out, an accepted loss gave `DATA_LOSS` to `ReadLast` of every new stream.

**Cause.** The read asked whether the stream had a trim. The floor that stands in for forgotten trims answers that for every name.

**Fix.** Only a trim above that floor counts. A stream whose trim is forgotten still has [its head](read-last-takes-an-expired-stream-for-new.md).

**Cost.** None.

**Test.** `TestAnotherStreamsForgottenTrimMakesNoNewStreamMeetALoss`.
