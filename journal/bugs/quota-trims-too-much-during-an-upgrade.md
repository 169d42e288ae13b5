# A quota trims too much while a node runs a2e46cfa

While any node still ran a2e46cfa, a quota that trims could drop events that fit, most of all if it filled within seconds.

**Found by** an independent test of [the quota's fixes](quota-trims-by-a-sum-that-changes.md), on a cluster with both releases. A quota that filled in seconds was left with 62% at the least, and one that filled in a minute with 91%. With every node upgraded, none of about 800 trims left too little.

**Cause.** That release has no rounds, and trims by estimates. An upgraded node goes along with it, and makes its ladders anew for each report.

**Fix.** The older nodes can't be changed, so this release doesn't run beside them. The branch for writers without rounds is deleted, with the test that played them.

**What had to stay.** Reports still carry `InRounds`. A leader of 5a5ee95c takes a report without it for one of the last round, and would answer with the wrong place to trim at.

**Test.** `TestANodeStopsBesideAReleaseThatIsTooOld`. See [the oldest release that runs](../oldest-release.md).
