# A writer that was slow for half a second had a busy pipeline's next appends refused

**How it showed.** `TestPipelines` sends 10,000 appends on one pipeline, and had some refused in three runs on a machine with a load average of 100 to 370. With four clusters on two cores under the race detector, it failed 12 of 64 runs at b4916e9, and 11 of 64 at ad4b8b0. The refusal was true, and those appends were not stored.

**Cause.** A gateway takes a shard for stalled once it has answered nothing for 500 ms, and then let only 2,048 writes wait for it. A starved writer can take that long over its first few thousand. The allowance is meant to leave a token room for its other shards, but a pipeline needs no room in order to wait.

**Fix.** For the first 10 s of a stall, a pipeline whose append finds no room reads no further and tries again (`gateway/pipeline.go`). Its message is charged to the token meanwhile. It refuses as before if the shard is beyond the node's reach and the call has had appends for other shards, or once half of the message's time has gone. The allowance is now 3,072, which is still less than a pipeline's window.

In the same setting on a busier machine, the old code failed 30 of 80 runs, and the new none of 112. Two other rules were tried. Refusing for any shard beyond reach failed 4 of 48, since a starved writer is suspected for a moment. Waiting 5 s failed 2 of 64, at a load average of 1,100.

**Tests.** `TestAPipelineWaitsForAWriterThatIsSlowButNotForOneThatIsDead`, `TestAStallIsBriefOnlyAtFirstAndAgainAfterAnAnswer` and `TestAWriterThatIsBrieflySlowCostsAFullPipelineOnlyTime`. The last needs only the larger allowance. It and `TestPipelines` are unchanged.

**Cost.** Once the allowance is used up, a pipeline's appends to other shards can wait for up to 10 s, once in each stall: if the stalled shard seems within reach, or the pipeline has had none for another before. Stalled shards may hold 96 MiB of a token's bytes, where it was 64, and for those 10 s [32 MiB more](waiting-pipelines-took-the-room.md) of messages that wait. Single calls and renewals are turned away as before.
