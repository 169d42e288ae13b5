# Without a quorum, a namespace passes its quota by more than the stated margin

**Open.** Rank 348: While the epoch store has no quorum, the shards that still work can take a namespace well past its quota. Leave room.

**How it shows.** An independent check under faults found it. Two of five nodes are down, both voters. A namespace with room for 200 events takes 306, at ten a second. One writer's crash, a trim or a restart with slow disks kept within two seconds' worth in the same story.

**Cause.** Writers learn of each other's bytes through the epoch store's leader.

**What could be done.** Give each writer a share of the room that is left, and have it refuse beyond that while it hears no total.

**Test.** `TestAQuotaIsPassedByTwoSecondsWorthAtMostWithoutAQuorum` is expected to fail.
