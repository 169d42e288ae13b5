# Another cluster's directory waits, and is not refused, while one of its members is silent

**Fixed.** Waiting is now the rule, and the node keeps new clients away meanwhile ([founding by command](../founding-by-command.md)). Its test wanted an exit, which [the opposite bug](cut-off-beside-another-cluster.md) rules out, and is replaced by `TestAnotherClustersDirectoryIsRefused`. What follows is from before.

The node serves nothing and says what is wrong, but it doesn't exit.

**How it showed.** An independent tester of [an earlier fix](down-while-the-founders-retired.md) started a node on a directory from another cluster at the same addresses, one of whose members was down or gone. After 40 s it still ran, and said only that it was waiting for nodes which in fact answered.

**Cause.** Since that fix, a node waits for every member of its map, as any may bring a newer map in which those addresses were given up. That wait has no end.

**What was tried.** Its log and status now say that the directory belongs to another cluster, which the tester saw on real processes. A limit on the wait was not tried, as it would bring back the earlier bug in any longer partition.

**Tests.** `TestAnotherClustersDirectoryIsNamedThoughOneOfItsMembersIsSilent` failed before. `TestAnotherClustersDirectoryIsRefusedThoughOneOfItsMembersIsSilent` is expected to fail.
