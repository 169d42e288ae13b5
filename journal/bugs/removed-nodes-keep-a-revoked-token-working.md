# A removed node that ran on kept a revoked token working

**How it showed.** The model of the lease on tokens found it. Three of five nodes are cut off, and an operator removes one of them. A revocation then returned, since two are half of four, while the three were still most of their own map and served the token. A lone removed node also served it for the rest of its lease.

**Cause.** A revocation took every removed node to have stopped.

**Fix.** A removed node counts as one that doesn't know, until half of the old list have a map without it. The map records that, from cluster version 3 on. And a cluster that has removed a node no longer skips the wait when all members know. Ending that rule at the announcement would not do, since a member with an old map can still pass its lease on.

**Cost.** In such a cluster every revocation takes two seconds. Each removal adds one command.

**What remains.** [Removed nodes that are a majority by themselves](removed-majority-keeps-a-revoked-token.md) were fixed later. A token that revokes itself can't learn of a removal, so it doesn't wait out a removed node's last second. A cluster that had tokens at b18acb5 still has no member introduced for a moment after its upgrade.

**Tests.** `TestMembersThatAreCutOffWithARemovedNodeMissNoRevocation`, `TestARevocationWaitsOutTheLeaseOfARemovedNode` and `TestARevocationNeedsOnlyHalfOfAClusterThatHasShrunk`. In the model every removed node now runs on, and each part of the rule has a flaw.
