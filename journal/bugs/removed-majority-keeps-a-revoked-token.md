# Removed nodes that were most of the cluster keep a revoked token working

**Open.** Rank 184: If most of the nodes are removed while they are cut off and run on together, they still accept a token that is revoked later. Stop a node before you remove it.

**How it shows.** The model of the lease on tokens found it (`beyond/most-are-removed-while-running`). Three of five nodes are cut off, and all three are removed. The other two revoke a token, and the three serve it.

**Cause.** The two can't tell that from three dead machines, after whose removal a revocation must be able to return. [Fewer removed nodes are counted](removed-nodes-keep-a-revoked-token-working.md).

**Why it is open.** The three can't tell this from two dead voters, so [no rule](revocation-never-returns-after-removals.md) fixes it unless two lost voters stop every token.

**Test.** `TestRemovedNodesThatWereMostOfTheClusterMissNoRevocation` is expected to fail.
