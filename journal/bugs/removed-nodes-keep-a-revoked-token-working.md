# Removed nodes that run on can keep a revoked token working

**Open.** Rank 182: Nodes that are removed while they are cut off and still run can keep a revoked token working on their side. Stop a node before you remove it.

**How it shows.** The model of the lease on tokens found it. Four of six nodes are cut off, and two of those are removed. A revocation then returns, while the four are still most of their own map.

**Cause.** A revocation counts half of the members without those that have left.

**What could be done.** Count them until half of the old list know that they have left.

**Test.** `TestMembersThatAreCutOffWithRemovedNodesMissNoRevocation` is expected to fail.
