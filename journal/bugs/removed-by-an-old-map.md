# `node remove` said "is removed" on the word of a map from before the member had joined

**How it showed.** An independent tester of the operator's tools found it. One node was cut off from its peers, and another joined and was stopped. `node remove` of the latter exited with 0 in 4 runs of 4, and it stayed a member. `node drain` said that the drain had been called off.

**Cause.** After any answer, the client took the asked node's list of members for proof. A map that predates a member lacks it too.

**Fix.** A list counts only if that node has just shown that it reaches the epoch store, by taking or refusing the change, and its map is as new as the one that listed the member. So does a refusal. Before it says that an address is no member, the client asks every node.

**Test.** `TestOnlyACurrentMapShowsThatAMemberWasDrainedOrRemoved`. The tester's script now drains and removes the node.

**Cost.** `Drain` or `Remove` of a wrong address takes up to 2 s longer to fail while a node is silent.
