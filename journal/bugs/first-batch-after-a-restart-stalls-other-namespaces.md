# After a restart, a first batch far over a rate stalls other namespaces

**Open.** Rank 303: If a node's first batch since its start is far over its namespace's rate, the next append waits out that debt, and is not refused. So do the same client's other writes to that shard, and over gRPC and HTTP its token's. Keep batches under a second's worth.

**How it showed.** An independent test of the fixes found it: a batch of 300 at a rate of 10 held up a put and a lock for 13 s. a2e46cfa does not have it.

**Cause.** [A new process puts off its first second's worth](restart-refuses-appends-within-the-rate.md). `Meter.Take` decides whether that is over before it counts the batch.

**What could be done.** Count the batch first. That was not tried.

**Test.** `TestANewProcessRefusesWhatFollowsABatchFarOverTheRate` is expected to fail.
