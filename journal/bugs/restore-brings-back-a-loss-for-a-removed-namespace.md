# A restore brought back a loss that a removed namespace had passed

**Found by** an independent test of the backup fixes. A namespace had passed a loss that the one around it had not, and was then removed. After a restore its streams met that loss.

**Cause.** The old cluster keeps a removed namespace's floor. The new one had only that of the namespace around it, which must be the lower, or it would [hide the loss](restore-hides-a-loss-behind-a-removed-namespace.md) from the others.

**Fix.** If a loss lies between the two floors, the restore creates the namespace, raises its floor like any other, and removes it after the events. It needs no settings, since a removed one goes by those around it. Its bytes are counted before the removal and added to the enclosing namespace's, whose quota would otherwise trim restored events.

**Tests.** `TestARemovedNamespacesFloorStaysAfterALoss` and `TestARestoredQuotaHasRoomForARemovedNamespacesEvents`.

**Cost.** Two more changes of the map for each. If the new cluster has so many namespaces of its own that these would pass the limit of 256, the lower floor counts as before.
