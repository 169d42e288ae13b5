# `cut_off` counted nodes, so it sent callers away from the only ones that could serve them, and kept them at ones that couldn't

**How it showed.** Five nodes were split two against three. The two went on writing most shards, but said `cut_off`. The three kept their pulse, and producers hung there for the whole split. A node in a minority of nine, or one that was behind on its callers, kept its pulse too, and its callers lost leases. A watch at a node that was cut off got `PROGRESS` for ever, and no event.

**Cause.** The pulse said whether the node heard most of its near members, and a deposed writer goes on marking.

**Fix.** `node/reach.go` lists the shards that the node can't get served. It counts all members for a majority, and takes the node's own lag into account unless most nodes are overloaded. `gateway/cutoff.go` compares that with what each call waits for: see the rules for callers. A stale `PROGRESS` is withheld if its shard is beyond reach, or for a prefix [if all are](watch-silenced-while-its-shards-answer.md). A new rule has a renewal that has failed go to another node. The bench follows it, and the Python example already did.

**Tests.** `TestAPipelineFindsTheSideOfASplitThatCanServeIt` and `TestAWatcherLeavesANodeThatIsCutOff` (slow), `TestANodeInAMinorityOfALargeClusterKnowsIt`, `TestANodeThatIsBehindOnItsCallersSendsThemElsewhere`, `TestACallerStaysForAsLongAsItsWorkGetsDone`.

**Cost.** Promise 47, that a node says `cut_off` when it has lost most of the cluster, was not kept to the letter [until there was a second flag](minority-keeps-the-callers-it-serves.md). It conflicts with 36 and 46 when the smaller side of a split is the only one that can serve a shard: callers must leave on `cut_off`, so saying it there drives them from the one place where their work gets done. A minority still says it to every other call: within 200 ms if it has not served the call or can't reach what it waits for, and 5 s after it last did.

A node can't tell a shard that is down from one across a split. So a pipeline with work for a dead shard moves about once a second, and a watcher of one every 5 s. A caller that needs both sides of a split goes to and fro, and waits about a second for each node of the larger side. A node in a minority says `cut_off` up to 200 ms later than it did, and not at all to a call that it is serving. A prefix watch on the larger side keeps its pulse, as the API promises, and its staleness grows.
