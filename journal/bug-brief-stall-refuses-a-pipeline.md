# A writer that is slow for half a second has a busy pipeline's next appends refused

**Open.**

**How it showed.** `TestPipelines` sends 10,000 appends on one pipeline, and had some refused in three runs on a machine with a load average of 100 to 370. With four clusters on two cores under the race detector, it failed 12 of 64 runs at b4916e9, and 11 of 64 at ad4b8b0. So it is older than the recent fixes. The refusal is true, and those appends are not stored.

**Cause.** A gateway takes a shard for stalled once it has answered nothing for 500 ms, and then lets only 2,048 writes wait for it. A starved writer can take that long over its first few thousand. The allowance is meant to leave a token room for its other shards, but applies though no other shard has work.

**What was tried.** Only the tracing. A longer patience would let a dead shard's backlog take that room. The gateway could instead refuse only when other work lacks room, which the session can't see today.

**Test.** `TestAWriterThatIsBrieflySlowCostsAFullPipelineOnlyTime` is expected to fail. `TestPipelines` is unchanged, and can fail on a machine that is overloaded.
