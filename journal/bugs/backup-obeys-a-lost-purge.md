# A restore lacked events that the cluster still served, after a lost purge

**Found by** an independent test of disasters, as a lead from two random runs. A story then traced it.

**How it showed.** After a recovery from a survivor that was long out of date, a restore of the finished archive lacked the first 20 events of a stream. The cluster served them.

**Cause.** A trim that the recovery lost had purged the archive. The survivor had only the stream's first events, so the later ones stayed stubs. A backup takes a stub for proof that all earlier events of its stream are gone, since a gap would otherwise follow them unmarked. That of a running cluster does the same.

**Fix.** A stub that no trim or floor explains voids nothing, if a loss lies between it and its stream's events. That loss marks the gap (`salvage/state.go`, `backup/floors.go`).

**What remains.** Without such a loss, the restored stream begins after the stub, and says that its start is trimmed. It then lacks only events whose removal had been committed before the recovery lost it.

**Cost.** A second filter of names in a backup, and a map of the streams from before a fork in a salvage.

**Tests.** `TestARestoreHasTheEventsThatOutlivedAPartOfALostPurge` and `TestAStubVoidsNoEventsThatALossSeparatesFromIt`.
