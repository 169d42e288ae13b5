# A node that missed the founders' retirement exits if it hears only another cluster

**Fixed.** A node that meets another cluster always waits, and says so ([founding by command](../founding-by-command.md)). The test passes unchanged. What follows is from before.

Start it again once it can reach its own cluster.

**How it showed.** It is what [an earlier fix](down-while-the-founders-retired.md) left. The node was down while every other member that it knows was retired, and another cluster now runs at their addresses. If no member of its own calls within 3 s of its start, it exits, saying that its directory belongs to another cluster. Don't empty that directory.

**Cause.** From what the node can hear, it is just like a wrong directory, which must be refused.

**What was tried.** Nothing beyond that fix. Never exiting would cure it, and make [the opposite bug](wrong-directory-waits.md) the rule.

**Test.** `TestANodeThatMissedTheFoundersRetirementOutlastsAPartition` (slow) is expected to fail.
