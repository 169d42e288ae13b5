# A restored loss made a shard forget the heads that it had just been given

**Found by** an independent test of backups and restores.

**How it showed.** After `restore --unsure drop`, a conditional append began a finished stream again. The dropped event was another stream's.

**Cause.** A shard forgets the heads before a loss that its horizon has reached. The restore raised the horizon past the heads, and its loss began right there.

**Fix.** A loss that a restore has marked never had records in this cluster, so the base passes over it as over skipped offsets.

**Test.** `TestRestoredHeadsOutlastARestoredLoss`.

**Cost.** Those stubs stay for as long as any others. A stream whose last event was left out keeps its earlier head, as it does until retention reaches any accepted loss.
