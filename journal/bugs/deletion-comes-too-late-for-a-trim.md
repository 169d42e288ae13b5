# A quota trimmed events that a deletion had made room for

**Found by** a review, from the stated cost of [an earlier fix](quota-trim-stops-half-way.md). A story shows it: two streams of 70% of the quota each, in two writers' shards. One writer's count takes seconds. The other's stream is deleted meanwhile, and 45 of the 140 events of the first then go.

**Cause.** A writer's count stands for its whole round, since the others trim by it. The namespace had been over its quota, but the deletion was acknowledged well before the trim was decided.

**Fix.** A writer that applies a trim or a deletion after its count says so at its next sweep. The leader then has that round trim nothing more, and begins another.

**Limits.**
- A trim that is decided in the 0.3 s before that report arrives [goes ahead](deletion-just-before-a-quotas-trim.md). We weighed making each deletion wait for the round's trim to reach the map. Readers couldn't tell the difference, since trimmed events stay readable until a checkpoint has passed them, and every deletion in a full namespace would wait.
- If every deletion called off its round, a namespace in which streams are deleted all the time would never be trimmed, and would fill the disks. So the third such round in a row stands.

In both cases the namespace was over its quota at a moment of that round.

**Tests.** `TestADeletionCallsOffATrimThatIsStillBeingCounted` fails without the fix. `TestAQuotaTrimsWhileStreamsAreDeletedAllTheTime` is unchanged.
