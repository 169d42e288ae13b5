# Another cluster's directory waits, and is not refused, while one of its members is silent

**Open.** Rank 324: A node on another cluster's directory says so, but waits instead of exiting while a member of that cluster is silent. It serves nothing. Stop it.

The node serves nothing and says what is wrong, but it doesn't exit.

**How it showed.** An independent tester of [an earlier fix](down-while-the-founders-retired.md) started a node on a directory from another cluster at the same addresses, one of whose members was down or gone. After 40 s it still ran, and said only that it was waiting for nodes which in fact answered.

**Cause.** Since that fix, a node waits for every member of its map, as any may bring a newer map in which those addresses were given up. That wait has no end.

**What was tried.** Its log and status now say that the directory belongs to another cluster, which the tester saw on real processes. A limit on the wait was not tried, as it would bring back the earlier bug in any longer partition.

**Tests.** `TestAnotherClustersDirectoryIsNamedThoughOneOfItsMembersIsSilent` failed before. `TestAnotherClustersDirectoryIsRefusedThoughOneOfItsMembersIsSilent` is expected to fail.
