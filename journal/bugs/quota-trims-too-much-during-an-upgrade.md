# A quota trims too much while a node runs a2e46cfa

**Open.** Rank 108: While any node still runs a2e46cfa, a quota that trims can drop events that fit, most of all if it fills within seconds. Raise such quotas until every node is upgraded.

**Found by** an independent test of [the quota's fixes](quota-trims-by-a-sum-that-changes.md), on a cluster with both releases. A quota that filled in seconds was left with 62% at the least, and one that filled in a minute with 91%. With every node upgraded, none of about 800 trims left too little.

**Cause.** That release has no rounds, and trims by estimates. An upgraded node goes along with it, and makes its ladders anew for each report.

**Why it stays.** No fix was tried. The older nodes can't be changed, and an older leader and writer trim without any upgraded node. Upgraded nodes could refuse to take part, but the namespace would then pass its quota for as long as the upgrade takes.

**Test.** `TestWritersWithoutRoundsLeaveFifteenSixteenths` is expected to fail. It shows only the share of this release's code, and runs no older program.
