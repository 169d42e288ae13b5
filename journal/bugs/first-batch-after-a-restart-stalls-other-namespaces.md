# After a restart, a first batch far over a rate stalled other namespaces

**How it showed.** An independent test of the fixes found it: a batch of 300 at a rate of 10 held up the same client's put and lock for 13 s. The next append waited out that debt, and was not refused. a2e46cfa did not have it.

**Cause.** [A new process puts off its first second's worth](restart-refuses-appends-within-the-rate.md). `Meter.Take` decided whether that was over before it counted the batch.

**Fix.** It counts the batch first. That costs nothing.

**Test.** `TestANewProcessRefusesWhatFollowsABatchFarOverTheRate`.
