# A node that lost packets kept the shards that had lately moved

If another node had lately been cut off or paused a few times, a node that then lost packets went on writing the shards that they shared, for up to 17 minutes. Status said that others wrote them.

**Found by** an independent test of the promises, on five nodes with 32 shards. After four cuts of 3 s, 5 of 8 shards were still on the lossy node after 18 s, in three runs of three, and 4 of 8 at a2e46cfa. Without the cuts all left within 2 s. With 20% of packets lost, clients' too, the outside checker's `partitions` had waits of 15 s.

**Cause.** A shard left a slow writer only a whole probation after its last strike, unless that was for a slow follower. So strikes for a node that was unreachable, which say nothing about the shard's load, pinned it too.

**Fix.** The move is damped only once the shard has left a slow writer, which removes the special case for followers. One run of the outside checker's `partitions` then had a longest wait of 1.2 s. A shard that is damped still stays, so status now says how many a relieved node still writes.

**Tests.** `TestShardsLeaveANodeThatLosesPacketsAfterAnotherWasCutOff`, with `TestShardsLeaveANodeThatLosesPacketsAfterNoCut` as its control. `TestReview` wanted the damping after a strike for an unreachable writer, which is this bug. It now wants it after one for a slow writer, and wants the move after the other.
