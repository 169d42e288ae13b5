# Two followers take over without waiting for the epoch store

## The problem

At peak, 23 to 40 ms passed from the suspicion of a silent writer to its shards' new epochs. Raft's sync took 1 ms of that. The rest was hops between busy turns, of 2 to 5 ms each.
[An earlier entry](takeover.md#leaving-raft-out) had rejected leaving Raft out, since it seemed to gain two hops and to cost a writer's survival of both followers. It gains four to seven, and a witness avoids that cost.

| step | a recovery | an agreed takeover |
| --- | --- | --- |
| The other follower says that it misses the writer too. | 1 hop | 1 hop |
| The seal and its answer, with the tails | 2 hops, and a sync if records are queued | 2 hops and a sync |
| A copy of a tail that was not shared | 0 to 4 hops and a sync | 0 or 1 hop |
| An election, if the writer led | 3 to 4 more hops | |
| The close: to the leader, to a voter, back, and to the new writer | 4 hops and a sync | afterwards |
| The first records, and their acknowledgement | 2 hops and a sync | the same |

## The design

`shardmap/takeover.go` has the steps. It is Paxos on the epoch's end, with the followers and a witness as acceptors. To choose takes all three, so any one of them can veto.

- **The value follows from the two tails.** The end is the longer, the writer is the follower that asked, and the replicas stay. So there is only ever one value, and no ballot.
- **An acceptance is synced in the node's Raft log,** in a field of its next item. It stands in for a close, so it is kept with the map until that has one. All of a turn's share one sync, and the log of records has no new kind of entry.
- **What follows is a [handover](handover.md):** a map that is ahead, no checkpoint meanwhile, and the close with every proposal.
- **The writer grants the right, in memory.** The map holds nothing for it but one bit in the close. Only two things can end an epoch without a follower, a handover and a recovery that hears only the writer. Both need a writer that has not restarted, and so still knows its grants.
- **The witness** is asked at the same time as the other follower, and syncs nothing, so it adds no step. A writer replaces one that fails with a message to its followers, and no epoch.
- **Only the follower that would have begun the recovery asks,** and at the same moment. So a false alarm is no likelier than before.
- **Nothing is repeated.** After a refusal, or 40 ms, the same node begins a recovery, and the two race.

## Options

| option | verdict |
| --- | --- |
| Number the next epoch's records while Raft closes the last, and hold back the answers | Needs a state that can be rolled back, since the writer must first apply the tail. Not built. |
| Each follower accepts its own tail at once, and equal tails decide in one hop | Unsafe, by reasoning. If the old writer has restarted with a longer tail, and one follower's disk is bad, nothing shows whether that tail was committed or the shorter end chosen. |
| The other follower sends its tail unasked | No gain. It can accept only once it has the first one's tail, which is the same three hops. |
| The asker sends its tail with its own suspicion, and acknowledges nothing more until it is released | Would save one hop of three. But every lone suspicion would send tails and pause a follower, just when nodes are late. Not built. |
| A flag in the segment, and no witness (86d660cb) | Built first. A writer that lost both followers at once had to wait for one of them, and two stories that demand otherwise failed. Epochs from before an upgrade had no flag either. |
| A witness that the segment names | Each restart of a witness would need a new epoch. |
| The acceptance as a first record of the next epoch | Rivals would have to skip that epoch, and `recover` would find records in it. |
| The first records in the same sync as the acceptance | The writer would apply a tail that a rival may still cut. |

## What the model says

`lab/model/recovery/takeover.go` has the agreement, the witness, a second grant and the revocation, among rival recoveries, plans, restarts and a bad disk. Ends still come from the real `ChooseEnd`.
Each close is checked against all that the followers could still agree on. All searches are safe.

| nodes | epochs | appends | bad disks | with | states |
| --- | --- | --- | --- | --- | --- |
| 3 | 1 | 1 | 1 | | 2,295,836 |
| 3 | 1 | 1 | 0 | a second grant | 1,288,612 |
| 3 | 2 | 1 | 0 | handovers | 7,375,200 |
| 3 | 1 | 2 | 1 | no witness yet | 15,269,619 |
| 3 | 2 | 1 | 1 | handovers, and no witness yet | 46,818,661 |

Its 14 mutants are found within 12 steps. Three rules were not in the first sketch:

- **A handover needs a follower's word** (6i). Followers with an old map could otherwise begin the same epoch with other replicas than the plan's. The witness's word is not enough there, since a recovery that finds one acceptance closes by it.
- **The asker must sync its acceptance too** (`asker-saves-nothing`), or the other's bad disk hides the takeover.
- **An acceptance may be synced before its records.** A recovery ignores one whose end the replies don't reach, since nobody can have gone on from it.

## What it gains

In the simulator, with every message 5 ms late, for the last of a killed node's shards (`TestATakeoverTakesThreeHops`):

| hops | to the epoch | to its first commit |
| --- | --- | --- |
| a recovery | 7.5 | 9.8 |
| the same, if the node led the epoch store | 11.1 | 13.4 |
| **agreed** | **3.4** | **5.6** |
| the same, if it led | 3.6 | 5.8 |

These are `silent.json` at full load, in turn with 081193fc on a 32-thread virtual machine, with no other change. The first of each was the warm-up. One more run of 081193fc had 4 cores stolen, and took 255 ms.

| ms | 081193fc | agreed (6af2adcc) |
| --- | --- | --- |
| from suspicion to the epoch, the median shard | 24, 35, 43 | 12, 20, 18, 14 |
| the last shard | 38, 37, 49 | 18, 32, 34, 18 |
| from suspicion to the median shard's first answer | 36, 51, 61 | 23, 35, 44, 27 |
| **the longest append wait** | 96, 104, 132 | 89, 139, 123, 134 |

So this step takes about half as long, where the aim was 0.3. **By itself it did not shorten the longest wait.** The last held appends were acknowledged 40 to 110 ms after their epochs began, in the rush of hedges, routes and watches, and an earlier epoch didn't end that sooner.

A second series had the quicker detection, the lighter protocol thread and the standbys for watches on both sides (cff9c577), and differed only in the agreement. The host stole 2 to 15 cores in six of its ten runs. These are the other four:

| ms | by a recovery | agreed |
| --- | --- | --- |
| from suspicion to the epoch, the median shard | 33, 36 | 27, 22 |
| the last shard | 52, 34 | 36, 27 |
| the longest append wait | 109, 94 | 116, 85 |

So the step gains about 10 to 15 ms, and **a shorter longest wait is still not shown.**

From the seal to the safe tail, an agreement takes 9 to 19 ms where a recovery takes 4 to 10. The likely cause is that the other follower needs a second turn to report its sync, just as the hedges arrive. Sending that report from the disk's goroutine is the next thing to try.
A failed leader and SIGKILL were timed only in the simulator.

## What it costs

- Four small messages for each new epoch, batched by node, and a look at each written shard's witness in every review.
- One more sync of the Raft log at both followers in a failover. An election on that node may wait behind it.
- A writer that loses both followers needs one round trip to the witness. If that is lost too, or has sided with the followers, the shard waits until a follower is back. If both are removed instead, it goes on with a leap.
- A takeover needs the witness, so it falls back to a recovery if that fails together with the writer. The writer prefers one in another zone.

## What went wrong

The grants moved every simulated timing, and showed an older race. A well voter stood just as one with a full disk won, missed its first entry, and could then not win. It now waits a tick after giving its vote.
