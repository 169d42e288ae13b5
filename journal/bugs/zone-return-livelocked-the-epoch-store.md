# A zone's return livelocked the epoch store, and stopped shards that were serving

**Found by** an independent test of the limits.

**How it showed.** 21 nodes in three zones shared six cores, with 2,048 shards and 500 appends a second. A zone was killed, and started 10 s later. A third to a half of the shards then stopped, appends failed at 30 s, and the map stood still. It went on after the clients had gone.

**Cause.** The slower the store was, the more it was sent.

- Each recovery proposed its close every 40 ms, and each writer its plan at every review.
- Every node proposed every unrecorded handover each 100 ms, and added them all to its other proposals.
- The leader appended every copy, and every member decoded it and went through all the shards for the new map.
- Shards began to move home at a fixed pace, however many moves were still unrecorded.
- A node that was 50 ms behind with the store's entries asked a peer for the whole map, and a restarted one asked every member, each 100 ms. With the first four mended, encoding and decoding those maps was still 31% of all CPU time, and making room for them 14%.

**Fix.**

| what is repeated or sent | now |
| --- | --- |
| A recovery's seals, copies and close, and a plan | Each gap is half of the wait so far, from 40 to 500 ms (`timing/repeat.go`). A new leader, or a replica that comes into reach, cuts that short. |
| A handover's close | The same, from 100 ms, by the new epoch's replicas. Other nodes wait 2 s. It goes only with proposals about its own shard, or about the whole map. |
| Raft's entries | The leader drops a close or a plan that it has, and gathers closes, plans and reports into one entry while the last is being committed (`epochstore/intake.go`). |
| Moves that no append waits for | A node has at most two sweeps' worth waiting for the store. |
| Whole maps | A restarted node gets them only from the voters, and a node that the leader's entries reach asks for none. After one, it waits 0.2 ms a shard before it asks for the next. |
| A new map | A node looks only at its own shards and at those that have changed, also to find its partners. |

Nothing here needs a cluster version. An older node ignores that a question is brief, and sends its map as before.

**What each part gained.** One run each, on the same six cores, of which the calm cluster uses five.

| | longest wait after the return | failed appends | at rest |
| --- | --- | --- | --- |
| before | 30 s | hundreds | never |
| the first four rows | 1,952 ms | 0 | not within 25 s |
| all six | 820 ms | 0 | after 10 s |

Two more runs with all six had 659 and 569 ms. A restart of all 21 nodes took 3 s. Three nodes with 8,192 shards, whose rate had fallen to a sixth after restarts, kept their 2,000 appends a second. With a core for each of the 21 nodes, the longest sampled append waited 53 ms, in one run. It has not been run on separate machines.

**Cost.** A close that arrives while another entry is being committed waits for that commit. A repeat whose first sending was really lost comes up to half of the wait so far later. With 2,048 shards, a node that is cut off from the leader learns of a second change of the map up to 400 ms later.

**Why the simulator missed it.** It had at most 16 nodes, and its finite CPUs paid for a proposal and not for its parts, and hardly for a map. `StoreCosts` charges for both.

**Tests.** `TestAZoneOfALargeClusterReturnsWithoutStoppingAShard`, `TestAStoreThatCommitsNothingIsSentFewRepeatsAndLogsNone`, `TestShardsMoveHomeNoFasterThanTheStoreRecordsIt` and `TestANodeThatReturnsIsSentTheWholeMapOnlyByTheVoters`.
