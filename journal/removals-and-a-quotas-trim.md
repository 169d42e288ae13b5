# The map puts a deletion and a quota's trim in order

**Problem.** A quota trims by the sum of several writers' counts. A deletion that followed a count [could be acknowledged, and the trim still drop events](bugs/deletion-just-before-a-quotas-trim.md) for which there was now room. A trim also takes two steps: the map takes it, and its events go only once two checkpoints have passed them, 0.1 to 0.4 s later in the simulator.

**The promise.** Once a stream's deletion or trim, a *removal*, is acknowledged, no event that is still there is dropped by a count that had the removed events.

| option | what came of it |
| --- | --- |
| Report each removal to the leader, which tells the writers. | Built earlier, and now deleted. Nothing waits for the report, so it only narrows the race. |
| Hold every removal from a writer's count until the trim is visible. | Reasoned only. It saves no event, a count can take minutes, and a shard that is down never finishes its part. |
| Two phases, in which each writer confirms its count. | Reasoned only. Every trim pays, though few meet a removal. A writer that crashes after confirming must leave its hold to the next, so the map is needed anyway. |
| Commit the removal, and hold only its answer. | Reasoned only. Readers would see the removal before the trim, and every kind of repeat can give that answer. |
| **The removal first voids the counts, by a compare-and-set in the map.** | Chosen. A trim that meets no removal costs nothing more. |

**The rules** are in `shardmap/quotatrims.go`. What took some thought:

- **A trim that is in the map can still be called off.** It is kept apart from what retention has given up, whose marks are gone by then and could not raise the floor again. So no removal waits for a checkpoint, or for a shard that is down.
- **A change of epoch voids every count.** The generation is the sum of the open epochs and the namespace's call-offs, so this needs no command. The alternative was a call-off at each writer's first removal, which would need a quorum even far below the quota. A void count is cheap, since a shard's tally stays exact until its own streams are removed.
- **A removal that is numbered and not yet applied** would be counted and then acknowledged. So a shard is counted only after it.
- **Neither starves.** After two call-offs in a row, the leader has the writers hold removals until a trim is done: for the count, and then at most 3 s. The next two generations are the removals' again. Such a namespace keeps its turn among the four that are counted at once.
- An attempt that is about to be refused as overtaken calls nothing off, or one deletion could use up both turns.

**Cost.** In the simulator, with a namespace that takes a quarter of its quota each second and five deletions a second, 311 deletions took 25 ms at the median, 0.72 s at the 90th percentile and 0.93 s at most. The namespace was at most a third over. That is one run. A count that must read a large namespace holds removals for as long as it takes, and with them their client's later writes to that shard. Nothing larger was timed.

**Limits.**

- Without a quorum, a removal waits if its writer has counted the namespace since the last call-off or change of epoch, or has just taken the shard over.
- A node that has yet to hear of a floor goes on showing those events until it does, as with retention.
- A trim that is called off, or that meets a change of epoch or of namespaces, may be done in some shards only. If that brings the namespace within its quota, the others keep older events until the next trim.
- Until an upgrade from 0.4.0 is finished, nothing calls a trim off.

**Tests.** The simulator's checker no longer lets removed events excuse a trim, in any seed or story. The rule is `N3`, with four mutants. `lab/model/quota` checks the order in every state of a small model. `TestRemovalsAndAQuotasTrimsDoNotStarveEachOther` and `TestAShardThatIsDownStopsNeitherDeletionsNorOtherShardsTrims` check progress.
