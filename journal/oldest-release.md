# The oldest release that runs

Nodes serve only at cluster version 3 or later, and run only beside 5a5ee95c (0.4.0). Older data still opens.

## The problem

About 40 places outside `shardmap` asked whether the cluster was at version 2 or 3. Each had a second path that only a cluster in the middle of an upgrade took, and that the random seeds never played. Two open bugs lived there: [a quota that trimmed too much](bugs/quota-trims-too-much-during-an-upgrade.md), and [an accepted loss without a doubt](bugs/older-accept-loss-serves-old-state.md). Neither could be fixed, since the older binary did the harm. A review proposed to refuse it, and to have a node raise an older map by itself.

## What was weighed

Only the last of each group was built. The others were reasoned, and have no numbers.

**How the map is raised.**

1. *Each node rewrites its own map as it opens it,* by `Map.atLeast`. Nodes hold snapshots from different points of one Raft log, and would replay the rest under different versions. Their maps would part.
2. *Refuse to start, and ask for 0.4.0 first.* That is simple, but stored data must open in every later release.
3. **The existing `Upgrade` command, through Raft.** Old logs replay through `shardmap`'s checks as before, so those stay. 5a5ee95c applies the same command, so a mixed cluster agrees.

**What a node does until then.** A stage without shards would have needed a second path through status, `vouch` and `recover`, all of which must work before there is a quorum. Instead the node drops every proposal but the upgrade, and every message for a shard. A restarted node is a replica of no epoch, so nothing can serve on it. A leap waits for the raise, since an older binary would skip it, and still comes before any close.

**When it is raised.** `upgrade finish` wants every member's word. Then one dead machine would keep an old cluster down for good. So the raise waits only for the members in reach. An absent one that returns with a2e46cfa stops at the first map that it sees, as it always did.

**Who stops.** a2e46cfa speaks the same peer protocol as 5a5ee95c, so the greeting can't tell them apart, and the heartbeat's `NewestVersion` must. If the new node raised the map regardless, one new binary would stop all the old nodes of a working cluster. So the new node stops. For the same reason an empty one doesn't join until the map is raised.

A running cluster of 5a5ee95c at version 2 is raised by its first new node. To refuse would be safe too, but the operator has no use for version 2 by then.

## What went wrong

- At first a node stopped at any heartbeat of an older binary. A story then started a forgotten old member just after the raise, and it stopped a voter that had yet to apply the entry. Now only a peer that has passed its restart check counts, and that check shows the old member the raised map first.
- `InRounds` and `HeedsUnconfirmed` looked dead, but 5a5ee95c reads both. They are still sent.
- b18acb5's client [can't be told by its Hello](bugs/old-clients-cursor-repeats-events.md).

## Costs

- From a2e46cfa, an upgrade stops the cluster, or goes through 5a5ee95c.
- A member of a2e46cfa that is cut off during the raise, and not stopped, runs on until it gets a map.
- Stories had used an old version to get a cluster without handovers, which `Tuning.NoHandovers` now gives, and a `vouch` without a leap, for which two now kill a process and keep its disk's proof.

## Tests

The stories of `old_map_test.go` play the raise, the absent member, `vouch`, `recover` and the refusals. `test/released` opens the real disks of b18acb5 and a2e46cfa: whole, with a node absent, with an empty disk, from one disk, and under running nodes of 5a5ee95c. The refusals were also tried once by hand, against the real binaries of a2e46cfa and b18acb5.
