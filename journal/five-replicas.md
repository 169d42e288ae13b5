# Five replicas: tried, and not built

## The question

Three replicas outlive one failure at a time. Would `init --copies 5` be a cheap way to outlive two at once? A review tried it on 5a5ee95c, on two shared cores, so its counts are worth more than its times.
We decided against it. The brief asks for two of three, and [being ready again within a second](second-failure.md) covers most overlapping failures with no new rule.

## The trial

[The patch](measurements/five-replicas.patch) applies to 5a5ee95c. It changes 54 lines in 14 files of the product: the commit, the end of an epoch, its copy and close, the read index, placement and the voters.

- Of 940 seeds, 900 of which harmed two disks at once, one failed. In 5413 four of six disks filled, a shard stayed between epochs, and a lease expired late.
- Two of seven real nodes were killed together, and came back empty. All 37,462 appends were acknowledged, none waited over 250 ms, and no promise broke.

| shards that stayed down, of 64 | three | five |
| --- | --- | --- |
| Two voters of seven nodes, at once | 21 | 0 |
| A voter and another node, at once | 6 | not run |
| Two voters, 5 s apart | 0 | not run |
| A zone and one more node of nine, at once | 37 | 34 |
| The same, 5 s apart | 10 | 2 |
| The same, 25 s apart | 0 | not run |

**Five don't outlive a zone and a node,** which is what most people want them for. Three zones hold five copies as 2, 2 and 1, so that loss can take three. It would need five zones, or nine voters.
The shards that stayed down after 5 s were probably [a busy cluster's wait of 20 s](bugs/busy-cluster-keeps-a-silent-follower.md), which is now gone. That was not run again.

They cost twice the traffic of replication, and 1.67 times the disk. The median append went from 41 ms to 47 and 49, on full cores. Two trials of the CPU that they take disagreed.

## The quorums are easy, and the restart check is not

With three voters, a boot can't pass its check without speaking to the voter on whom a later farewell or proof relies. With five it can. One old disk then loses a committed entry of the epoch store.
No random seed found that. `TestFiveVotersAndOneOldDisk`, in the patch, shows it for both shortcuts, and its control passes.
[A second patch](measurements/five-voters-fix.patch) allows them only with three voters, and the story then passes. That proves nothing: the restart model has room for five nodes, and assumes three voters.

## What a real one would take

About 1,000 lines, and 3,000 of tests. The number of copies would be fixed at `init`, and each segment would record its quorum, W.
A commit, a kept tail and a read index would need W replicas, and a seal all but W − 1. No epoch could have fewer than W, so W must never be derived from the number of replicas. The fault model would have two bad disks.

These were read in the code, and are not in the patch:

| part | where it assumes two |
| --- | --- |
| A backup from disks | `heldByTwo` in `salvage/disks.go` would call uncommitted records sure. |
| Trims, floors and eviction | `Shard.Saved` stands for two replicas' checkpoints, so two lost disks could take values and fences with them. |
| Full disks, stopping and forwarding | They count two other nodes, in `node/leave.go`, `reach.go` and `health/view.go`. |
| `recover`, `vouch` and status | Their advice, and their tests. None was tried with five. |
| Upgrades | An older binary must refuse such a map. |
| Changing the number in a running cluster | `epochstore/fourth.go` takes a fourth voter for a move, and commits its end without a majority. Leave this out. |

Nothing was found in the archive, tokens, groups or namespaces. Flexible quorums would gain nothing, since the voters fail first.
