# Two drained nodes that were stopped together can't be removed until one is started

**Open.**

**How it shows.** An independent tester of the operator's tools found it. Two nodes that have voted are drained, and both are stopped. `node remove` refuses each, since the other "may still take it for a voter". No data is at risk. Start one, remove the other, and then stop and remove the first.

**Cause.** A removal wants every member that has voted to say that its disk has the map in which the node lost its vote. The drain had waited for just that, but nothing records it.

**What was tried.** Nothing. Recording it would add to the map, and to the rule that [keeps a second epoch store from forming](bug-removed-unbeknown.md).

**Test.** `TestTwoDrainedVotersThatWereStoppedTogetherCanBeRemoved` is expected to fail.
