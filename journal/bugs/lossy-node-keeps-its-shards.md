# A node that loses packets keeps its shards, though the others have room

**Fixed.** Nodes compare how many of their packets to each partner TCP has to resend: see [bad links](../bad-links.md).

**How it shows.** With 5% loss on one of five machines, [the longest append took 863 ms](../limping.md), and the p99 rose from 18 to 32 ms. The node was not named or relieved. No append failed, and no lease was lost. Promise 51 has shards leave a slow node if the others have room.

**Cause.** TCP turns loss into stalls of one connection at a time. A node is slow only once most of its partners each find it late for over a quarter of the time (`health/lag.go`).

**What was tried.** Nothing for one node. A verdict that was readier to blame such stalls made 543 changes of epoch in 45 s when every node lost packets, so a fix must keep `TestPacketLossEverywhereMovesNothingOnceItIsKnown`.

**Test.** `TestANodeThatLosesPacketsIsRelieved`, and `workloads/lossy.json` on real processes. Each of the node's connections for replication is stalled for about an eighth of the time.
