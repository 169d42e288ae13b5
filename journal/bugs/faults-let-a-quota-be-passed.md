# Without a quorum, a namespace passed its quota by more than the stated margin

**Found by** an independent check under faults.

**How it showed.** Two of five nodes were down, both voters. A namespace with room for 200 events took 306, at ten a second.

**Cause.** Writers learn of each other's bytes through the epoch store's leader. Without one, each took all the room that was left. And a shard that a total had lacked for 10 s counted as empty.

**Fix.** A writer that has heard no total for a second has only its shards' part of the room that was left. The others leave it that part, and count the shards that a total lacks for what they last held (`quota/room.go`). An append beyond that part which may still fit is put off for 10 s, which outlasts a failover, and then refused.

**Cost.** Without a quorum, a namespace that writes to few shards is refused before it is full.

**Tests.** `TestAQuotaIsPassedByTwoSecondsWorthAtMostWithoutAQuorum`. `TestAppendsWithinTheirLimitsOutlastAnyOneMachine` guards the other side.
