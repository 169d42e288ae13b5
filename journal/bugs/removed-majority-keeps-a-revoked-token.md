# Removed nodes that were most of the cluster keep a revoked token working

**Open.** Rank 184: If most of the nodes are removed while they are cut off and run on together, they still accept a token that is revoked later. Stop a node before you remove it.

**How it shows.** The model of the lease on tokens found it (`beyond/most-are-removed-while-running`). Three of five nodes are cut off, and all three are removed. The other two revoke a token, and the three serve it.

**Cause.** The two can't tell that from three dead machines, after whose removal a revocation must be able to return. [Fewer removed nodes are counted](removed-nodes-keep-a-revoked-token-working.md).

**What could be done.** Let only the voters renew a node's right to accept tokens. Two lost voters would then [stop every token](../authority-lapses.md).

**Test.** `TestRemovedNodesThatWereMostOfTheClusterMissNoRevocation` is expected to fail.
