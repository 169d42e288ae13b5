# A node that had lost most of the cluster didn't say `cut_off` to a caller that it was serving

**How it showed.** Promise 47 says that such a node says `cut_off`. It didn't on a pipeline that it had served in the last 5 s, and that waited for no shard beyond its reach. That caller's work got done, but it did not learn of the split.

**Cause.** [An earlier fix](callers-stay-where-they-cannot-be-served.md) chose this. A shard whose writer and a follower are on the smaller side can be served only there.

**What was tried.** ad4b8b0 said it to every caller. Callers must leave on `cut_off`, so they were driven from the only nodes that could do their work, against promises 36 and 46. One flag can't both report the split and keep the caller, and a live lease comes first. Keeping all three promises needs a second flag, and a new rule for callers.

**With tokens** such a node [accepts none](../authority-lapses.md) after a second, unless it reaches most voters, and then says `cut_off` to every caller.

**Fix.** That second flag. Such a call gets `cut_off` with `still_serves`, and the rule for callers is to stay then.

**Cost.** A caller of 0.4.0 doesn't know the flag. It leaves, tries the other side for about a second a node, and comes back. So a call that is being served is told only after its first second, in which that caller gets its work done. Its renewals rest on the rule that takes a failed one to another node. This takes a cluster of five or more without tokens, and a shard with its writer and a follower on the smaller side.

**Tests.** `TestANodeThatHasLostMostOfTheClusterSaysSoToEveryCaller`, and `TestACallerStaysForAsLongAsItsWorkGetsDone` for when it must leave.
