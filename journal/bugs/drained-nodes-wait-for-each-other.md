# Two drained nodes that were stopped together may not be removable until one is started

**Fixed.** A draining member now has the map record which version its disk has, and its drain ends only then. The rule for a removal is the same, since it already took an answer of any age, so the model needed no change. The questions that every node asked during a drain are gone. The test passes unchanged. What follows is from before.

**How it shows.** An independent tester of the operator's tools found it. Two nodes that have voted are drained, and both are stopped. `node remove` refused each, since the other "may still take it for a voter". It still does if the node that is asked has restarted since, or if they were stopped within about 100 ms of the last change of voters. No data is at risk. Start one, remove the other, and then stop and remove the first.

**Cause.** A removal wants every member that has voted to say that its disk has the map in which the node lost its vote. The drain had waited for just that, but no disk records it.

**What was tried.** Every node now asks a draining member for that while it runs, and a removal takes the answer however old it is. That mends the tester's case, on real processes too, but the answers are only in memory. Recording them would add to the map, and to the rule that [keeps a second epoch store from forming](removed-unbeknown.md), and was not tried.

**Tests.** `TestTwoDrainedVotersThatWereStoppedTogetherCanBeRemoved` failed before. `TestTwoDrainedVotersCanBeRemovedAfterTheOthersRestart` is expected to fail.

**Cost.** A few more questions during a drain.
