# A loss that was accepted before an upgrade could be finished left old state served as sure

**Found by** an independent test of recoveries, which got an old value, and passed an old fence.

**Cause.** Older nodes keep no doubt. The command [refused](accept-loss-claims-a-doubt-that-it-lacks.md) only if `upgrade finish` could work at once, for fear of leaving a cluster that had lost a member with no way on.

**Fix.** Nodes and the Go client refuse before cluster version 3. There is a way on: a loss takes a quorum of the epoch store, and that is all that `node remove`, a join and `upgrade finish` need. Without a quorum, [`recover` raises the version](downgrade-after-recover-ends-the-doubt.md).

**Test.** `TestNoLossIsAcceptedUntilTheUpgradeIsFinished` and `TestALossIsRefusedUntilTheUpgradeIsFinished`. The way on was followed on real nodes of both releases, with a voter and another member gone: by removing them first, by upgrading first, and with empty nodes in their place.

**Cost.** The shard stays down until the upgrade is finished, and an absent member must be started or removed. The older release's own command [could still have one of its nodes accept a loss](older-accept-loss-serves-old-state.md).

**Since then** a node [raises the version by itself](../oldest-release.md) before it proposes anything else. The refusal and its tests are gone, and `TestAnOldMapIsRaisedBeforeAnyShardServes` stands in for them.
