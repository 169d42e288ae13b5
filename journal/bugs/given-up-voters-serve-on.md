# Nodes that `recover` gave up went on acknowledging writes after they had heard of the recovery

**Found by** an independent check of every promise, on real nodes.

**How it showed.** Two given-up voters started behind a partition. 15 s after it healed, one acknowledged an append that the new history never got.

**Cause.** A node whose epoch store worked took the recovery for a mistake, and served on.

**Fix.** Such a node [always stops, and stays stopped](../one-history-serves.md). No fix is possible for the writes that it acknowledges before it hears.

**Test.** `TestNodesThatWereGivenUpWhileTheyRanStopOnceTheyHearOfIt`, `TestNodesWithAQuorumStopBesideALoneSurvivorAndLoseNothing`, and `lab/model/histories`. The script passes unchanged.

**Cost.** A mistaken `recover` stops the sound side until an operator chooses. A given-up disk from before the fork no longer joins unasked.
