# A quota trimmed events that a deletion had made room for

**Found by** a review, from the stated cost of [an earlier fix](quota-trim-stops-half-way.md). A story shows it: two streams of 70% of the quota each, in two writers' shards. One writer's count takes seconds. The other's stream is deleted meanwhile, and 45 of the 140 events of the first then go.

**Cause.** A writer's count stands for its whole round, since the others trim by it. The namespace had been over its quota, but the deletion was acknowledged well before the trim was decided.

**First fix.** A writer that applied a trim or a deletion after its count said so at its next sweep. The leader then had that round trim nothing more, and began another.

That missed [a trim that was decided in the next 0.3 s](deletion-just-before-a-quotas-trim.md), and the third such round in a row stood whatever was deleted. [An order in the map](../removals-and-a-quotas-trim.md) has replaced it.

**Tests.** `TestADeletionCallsOffATrimThatIsStillBeingCounted` fails without the fix. `TestAQuotaTrimsWhileStreamsAreDeletedAllTheTime` is unchanged.
