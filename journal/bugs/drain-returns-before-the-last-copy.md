# `node drain` returned before the new home had the last epoch

**Found by** an independent test of the operator's tools.

**How it showed.** With 25 ms between nodes, the command said that the node could be stopped, while status showed a whole epoch left to copy.

**Cause.** It took a node for up to date if its map had the newest version. A handover changes no version, so the new home still took the old epoch for open, and reported no backlog.

**Fix.** The drain also waits until every home knows each shard's newest epoch, as status does.

**Cost.** None.

**Test.** `TestADrainWaitsForEachThingThatCouldCostACopy`.
