# A quota trims events for which a deletion has just made room

**Open.** Rank 120: A namespace that trims at its quota, and is over it, can still drop its oldest events up to 0.3 s after a deletion or a trim has brought it back under. Where streams are removed all the time, the delay can be that of a whole count. Make room before the quota is reached.

**How it showed.** Two streams each take 70% of a quota. One is deleted 0.1 s before the quota's trim reaches the map, and 45 of the other's 140 events then go.

**Cause.** [A deletion calls off a trim](deletion-comes-too-late-for-a-trim.md) by a report to the leader, which tells the other writers. Neither the deletion nor the trim waits for that. The same events would have gone had the deletion come 0.1 s later.

**What was considered.** Nothing was built. Each deletion in a full namespace could wait until the round's trim is in the map. That changes the order of the two answers, and saves no event.

**Test.** `TestADeletionCallsOffATrimThatIsAboutToBeDecided` is expected to fail.
