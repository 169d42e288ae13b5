# A new disk that died while joining left shards a copy short, with a clean status

An empty disk first has its predecessor dropped, and joins a moment later. If it died in between, its address was no member, so nobody missed it. The lost disk stayed among the homes.
Stand-ins gave the open epochs three replicas, which was all that status counted. Twice that and one more lost disk cost an acknowledged event.

The map now gives those shards temporary homes when it drops the disk, as for a member that is away, and when the epoch store is rebuilt. A successor in the same zone takes exactly its predecessor's places.
Status lists shards with fewer than three homes. `TestOthersCoverForANewDiskThatDiesWhileJoining` and `TestStandInsDoNotMakeUpForAHome` show it.

**Cost.** Between the drop and the join, about 100 ms, temporary homes may begin to copy. A tombstone in the map has a zone. Nodes of the old release would choose other homes from the same command, so the two can't share a cluster.
Until some node joins or leaves, the cover stays temporary, so it copies only into spare room, and status says if it waits for that.

**A changed test.** `TestAClusterOfTwoHasProblems` wants the new problem as well.
