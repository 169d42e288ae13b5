# A rolling upgrade refused a nearly empty namespace as full

**How it showed.** An independent test of the fixes found it, beside a large namespace that took long to count. a2e46cfa did not have it.

**Cause.** [Room is set aside for the shards that a total lacks](faults-let-a-quota-be-passed.md). That included shards which were only being counted, and those could be all.

**Fix.** Room is set aside only where the writer doesn't report. Before the upgrade is finished, a new process waits a second at most, and begins with a full bucket, as it used to.

**Cost.** A quota can be passed while it is first counted, as the promise allows.

**Test.** `TestShardsThatAreBeingCountedHaveNoRoomSetAside`.
