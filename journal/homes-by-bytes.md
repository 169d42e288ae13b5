# Disks are evened out by swapping shards' homes, on request

## The problem

Homes are placed by count. With the streams of `workloads/tenfold.json` in 1,024 shards, the fullest of 18 disks takes 1.4 times the mean, and every disk must be bought for that.

## Options

| option | why not |
| --- | --- |
| Weigh shards by bytes in `placeUsualHomes` | It runs inside `Apply`, so the sizes would have to be in the map, and old Raft logs must replay as they did. It also runs only when members change. |
| Move single homes from full nodes to empty ones | That breaks the copysets and the even counts. The next change of members would move them back. |
| Swap two shards' homes, by the leader, now and then | A node that lacks a home's history fails `/readyz`, as it must. Nodes would turn unready for hours with nobody having asked, and rolling restarts would stall. |
| **Swap two shards' homes, when an operator asks** | Chosen. |

Only the last was built. A swap keeps every count, partner and zone, so it needs no rule of its own for any of them, and a later change of members has no reason to undo it. The plan is made by the command, from each shard's packed bytes in the status. So it sees true sizes, whatever the retention of each namespace, and costs the nodes no turn.

## Figures

From `go test -v -run SwapsEven ./internal/overview`. They are the planner's arithmetic, and no cluster of this size was run.

| nodes | fullest against the mean | afterwards | swaps | copied, of all copies |
| --- | --- | --- | --- | --- |
| 6 | 1.15 | 1.03 | 38 | 4% |
| 18 | 1.43 | 1.07 | 69 | 11% |
| 60 | 1.93 | 1.56 | 75 | 18% |

I had guessed 1.4 for sixty nodes. There the hottest shard alone is 0.9 of a node's mean, and its homes keep 50 other shards. Only giving up the even counts would help.

## Zones for writers

With one of three zones 30 ms away, a third of the shards are written from there. An append to one crosses the distance to the writer, and again to its nearest follower.

The order of a shard's homes already decides its writer and its successor. So `--writer-zones` only constrains the leader's balancer: the other zones' homes go last, and take no part in the levelling. No rule of failover changed. It is a flag and not a setting in the map, since only the leader reads it. A change of members evens the writers by count for a moment, and the next load report puts them back.

A story checks where the writers end up, and that they leave a lost zone. The gain in waits was not measured.
