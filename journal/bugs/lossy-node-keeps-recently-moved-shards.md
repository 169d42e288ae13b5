# A node that loses packets keeps the shards that have lately moved

**Open.** Rank 349: If another node was lately cut off or paused a few times, a node that then loses packets or is slow goes on writing the shards that they shared, for up to the 17 minutes of a probation. Status says that others write them. Appends there are slow, and none is lost.

**Found by** an independent test of the promises, on five nodes with 32 shards. After four cuts of 3 s, 5 of 8 shards were still on the lossy node after 18 s, in three runs of three, and 4 of 8 at a2e46cfa. Without the cuts all left within 2 s. With 20% of packets lost, clients' too, the outside checker's `partitions` had waits of 15 s.

**Cause.** A shard leaves a slow writer only a whole probation after its last strike, unless that was for a slow follower (`Backoff.mayLeaveSlowWriter`). So strikes for a follower or a writer that was unreachable, which say nothing about the shard's load, pin it too.

**What was tried.** Damping the move only once the shard has left a slow writer, which is one line. The story, the script and one run of `partitions` pass with it, and that run's longest wait fell to 1.2 s. But `TestReview` wants that damping in "a shard that has just moved". There was no time left for the slow sweeps, which would show whether the change makes them churn, so it was not kept.

**Test.** `TestShardsLeaveANodeThatLosesPacketsAfterAnotherWasCutOff` is expected to fail. `TestShardsLeaveANodeThatLosesPacketsAfterNoCut` is its control.
