# A node that has lost most of the cluster doesn't say `cut_off` to a caller that it is serving

**Open.** Rank 366: In a cluster without tokens, a node that is cut off from most of the cluster doesn't say so (`cut_off`) on a gRPC pipeline whose work it can still do.

**How it shows.** Promise 47 says that such a node says `cut_off`. It doesn't on a pipeline that it has served in the last 5 s, and that waits for no shard beyond its reach. That caller's work gets done, but it does not learn of the split.

**Cause.** [An earlier fix](callers-stay-where-they-cannot-be-served.md) chose this. A shard whose writer and a follower are on the smaller side can be served only there.

**What was tried.** ad4b8b0 said it to every caller. Callers must leave on `cut_off`, so they were driven from the only nodes that could do their work, against promises 36 and 46. One flag can't both report the split and keep the caller, and a live lease comes first. Keeping all three promises needs a second flag, and a new rule for callers.

**With tokens** such a node [accepts none](../authority-lapses.md) after a second, unless it reaches most voters, and then says `cut_off` to every caller.

**Test.** `TestANodeThatHasLostMostOfTheClusterSaysSoToEveryCaller` is expected to fail. `TestACallerStaysForAsLongAsItsWorkGetsDone` demands the opposite.
