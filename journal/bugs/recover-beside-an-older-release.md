# A node of an older release could undo a recovery's caution

**Fixed.** `recover` refuses while any node runs an older release, and none joins until the recovery is confirmed.

**How it showed.** A reading of [the fix for unsure deletions](recover-applies-unacknowledged-deletion.md) found it. It was not run on the older binary.

**Cause.** The replicas end up agreeing, since all take the writer's state beyond a loss. But an older writer would obey an unsure deletion for them all, and an older leader would let events age by a stale retention.

**Fix.** The command checks each node's release. A node that asks to join says that it heeds these rules.

**Cost.** A recovery in the middle of an upgrade needs the new binary on every survivor first. Nothing stops an operator from starting a member with the older one afterwards.

**Test.** `TestARecoveryIsRefusedBesideAnOlderRelease`.
