# A dead shard's backlog ended the calls to a shard that was only slow

**How it showed.** `TestCallsToADeadShardLeaveRoomForTheOthers` failed once in seven runs on a busy machine, and in four of six beside 25 busy loops on one core.
A look-up in a healthy shard got `UNAVAILABLE`: "too many calls are waiting for it already". It was the only call to that shard.

**Cause.** A shard counts as stalled once a call has waited for 500 ms. Stalled shards share one allowance, which was dealt out in the order in which they had become active. The dead shard came first, and took it all.

**Fix.** The shards with the fewest waiting calls get the allowance first (`session/stall.go`). The flaky test is unchanged, and passed nine runs of nine beside the same 25 loops.
An independent review found that this counted a shard's watches and renewals too, so a slow shard with a hundred watchers still lost its one read. Each kind of call is now ranked by itself.

**Tests.** `TestADeadShardsBacklogDoesNotEndALoneCallToASlowOne` and `TestASlowShardsOtherWorkDoesNotCostItsLoneRead` in internal/session.

**Cost.** A sort of the stalled shards, ten times a second while there are any.
