# Shortening a takeover that waits for Raft

## The problem

After a writer was suspected at peak, sealing took 3 to 4 ms, gathering the closes 1 to 12, and Raft 10 to 15. If the node had led Raft, an election came before all of that.
The floor with Raft is one round trip to seal, one sync to copy the tail, and four hops and a sync to close.

## Each change by itself

`takeover_slow_test.go` kills a writer in 40 simulated clusters of five nodes and 60 shards, each of whose last record is on only one follower. A disk operation takes 3.5 ms on average, and a hop 0.3. The figures are mean ms until all its shards serve, and vary by about 0.5 with any change of timing.

| | a bystander | Raft's leader |
| --- | --- | --- |
| before (20 shards) | 25.6 | 37.5 |
| **with all of these** | **17.3** | **19.2** |
| but a copied tail is read back from the disk | 23.4 | 25.4 |
| but a copy first waits for a sync, with nothing of its own queued | 19.2 | 20.8 |
| but a committed close waits for the node's own Raft sync | 19.0 | 21.1 |
| but sealing waits for the election | 17.3 | 25.2 |
| but the winner says so at its next tick | 17.5 | 23.2 |
| but votes are asked for after the candidate's sync | 17.8 | 21.6 |

If the voter whose turn is first has the shorter log, the other now stands at once: 4 ms without a leader, against 35.

**Tried and dropped.** Putting off the sync of a commit index gained 0.1 to 0.5 ms. One sync for all of a turn's copies gained 1.0 and lost 0.5. Not gathering closes changed nothing, or lost 0.9.
With syncs of a fixed length the nodes ran in lockstep, and most differences vanished, so the story draws them at random.

**Sending tails with the seals** was first reverted, and is [now kept](failing-over-at-peak.md#after-the-suspicion). At peak a tail takes about 25 ms to become safe, through six hops, two of them on the bulk lane. If each follower sends its uncommitted records with its seal or answer, two hops are left.
The simulator's hops are cheap, and it showed no gain (17.3 and 19.1 ms). Four stories would have had to be restaged, and we had no quiet machine to time it on.

## Leaving Raft out

A successor that the map names beforehand could seal the other follower, agree on an end with it, and begin the next epoch, as a writer does in a [handover](handover.md). We didn't build that then, for these reasons. It is [built now](agreed-takeover.md).

- **A follower can't know the end.** A record that only the silent writer holds may be kept by a rival recovery. The model's mutant `follower-hands-over` shows it. Mending that needs a round of agreement among the replicas, a start that survives restarts, and a skipped epoch for rivals.
- **It costs availability.** A writer that has lost both followers now goes on with Raft alone. That is safe only because the followers can't go on without Raft. If they could, it would have to wait for one of them. The simulator's seeds take that way in about half of all runs.
- **The gain is one or two syncs and two hops,** by reasoning. An election now adds only 2 ms in the simulator. On real processes at peak the close still takes about 20 ms, because every hop waits for a busy turn, so this is worth another look if turns stay that slow.
