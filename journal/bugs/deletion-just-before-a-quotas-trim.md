# A quota trimmed events for which a deletion had just made room

A namespace that trims at its quota could still drop its oldest events up to 0.3 s after a deletion or a trim had brought it back under. Where streams were removed all the time, the delay could be that of a whole count.

**How it showed.** Two streams each take 70% of a quota. One is deleted 0.1 s before the quota's trim reaches the map, and 45 of the other's 140 events then go.

**Cause.** [A deletion called off a trim](deletion-comes-too-late-for-a-trim.md) by a report to the leader, which told the other writers. Neither the deletion nor the trim waited for that.

**Fix.** [The map puts the two in order](../removals-and-a-quotas-trim.md), from cluster version 4.

**Tests.** `TestADeletionCallsOffATrimThatIsAboutToBeDecided` failed before, and passes unchanged. `TestNoQuotaTrimFollowsARemovalThatHasMadeRoom` tries 25 moments.
