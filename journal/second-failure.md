# Ready for a second failure

## The problem

One failure cost 0.1 s, but a second one soon after it stopped shards until a node came back. An independent test counted them, of 256 on five nodes:

| first, gap, second | stopped | why |
| --- | --- | --- |
| A voter stops on SIGTERM, 0.2 or 1 s, the leader is killed | 66, 79 | The first had kept its vote, so the epoch store had no quorum. Every rolling upgrade passed through that moment three times. |
| A voter is killed, 1 s, another node is killed | 33 | The first was still a follower. One replica of three can't end an epoch. |

A dead voter was replaced after 2 s. A dead follower was replaced after 1.5 s, a few shards at a time for another 1.6 s, and [on a busy cluster after 20 s](bugs/busy-cluster-keeps-a-silent-follower.md).

## What we changed

No rule of safety changed. Votes move by the same promotion and demotion as in a drain, at moments that `lab/model/restart` already allows, and epochs of two replicas already existed.

| change | what it gains by itself |
| --- | --- |
| A voter that says it is stopping counts as failing, and stays until its vote has moved. It waits at most 3.5 s, and not at all if no node is spare or the leader runs 0.4.0. | The first row above goes to 0. Of 14 pairs of roles in `TestANodeMayCrashJustAsAnotherHasStopped`, 8 had failed. |
| One verdict, `SeemsDead`, after 650 ms of silence, takes both the vote and the places as a follower. It counts from the silence, and no longer from the takeover's epoch. | The second row goes to 0. Of 14 pairs in `TestASecondNodeMayCrashASecondAfterTheFirst`, 12 had failed. |
| Those changes are not paced. They are one proposal from each writer, as after a follower's restart. | Pacing takes 1.3 s for 256 shards, so it alone would break the second. |
| Without room, the place stays empty for up to 20 s, or until its home is back. | The same readiness on a busy cluster, with no stand-in to catch up. |

650 ms outlasts the longest timeout of a false alarm (480 ms) and a contested failover (600 ms), and leaves time for the leader's round of duties and two commits.

On real processes, five nodes on two cores, one run each:

| first, gap, second | stopped | longest wait |
| --- | --- | --- |
| A voter stops, 0.2 s, the leader is killed | 0 | 129 ms |
| The leader stops, no gap, a voter is killed | 0 | 39 ms |
| A voter is killed, 1 s, the leader is killed | 0 | 85 ms |

## An empty place

A dead follower holds no new record, so an epoch without it has as many copies as one with it. What it costs is the quorum of tails: with three replicas a recovery needs two, and with two it needs one.
We considered recording in the map that a follower is out from some offset, as Kafka's in-sync set does. That spares an epoch, but it changes rule 4, and a handover costs only one commit.

Our first form filled the place again as `ReplicaMovingHome`. The writer then waited 2.5 s for clients to connect before it handed the shard back, though the cluster needed that node's CPU. After a stall of 2 s, the typical p99 of `TestABusyClusterSoonGivesWorkBack` rose to 663 ms, where the story allows 520.
A home that returns to its empty place now counts as a follower that was left behind, which gives 495 ms. A node that keeps failing gets a stand-in from its fourth strike, or each return would cost two epochs.

## The sweep

Cells without a long fault are untouched, since no stall there lasts 650 ms. These are the busy ones that have one, on the sweep's three seeds, before and after. Each passes against its control, which drops a dead follower too.

| cell | p99, ms | longest wait, ms | epochs |
| --- | --- | --- | --- |
| 5n-3z-load50-stall60s-frozen | 230, **499** | 993, **2,071** | 425, 411 |
| 5n-0z-load70-calm-frozen | 41, 58 | 143, 254 | 145, 224 |
| 5n-0z-load80-calm-frozen | 338, 385 | 995, 1,175 | 143, 228 |
| 9n-3z-load70-calm-frozen | 50, 58 | 305, 358 | 80, 129 |
| 9n-3z-load50-stall60s-throttled | 99, 100 | 634, **1,799** | 283, 293 |
| 5n-0z-load50-calm-throttled, before the fix above | 67, 53 | 508, 508 | 180, 357 |
| 5n-0z-load70-calm-throttled, likewise | 925, 587 | 2,285, 1,281 | 259, 535 |

So the frozen cells are worse, where we wanted them no worse. The drop itself is not the cause: on four clusters at 70%, played with and without it, the longest waits of each quarter second were about the same until the node came back. After that one cluster was worse, and one better.
The first and fifth cells have stalls too, and room at times, so they get their stand-ins a second sooner. We have not traced them. The sweep also counts an empty place as a lack of replicas, for 20% of a frozen run, where it had counted the frozen node as one.

## Costs

- A stall of 0.65 to 1.5 s now costs each of the node's shards two epochs, where it cost none. One of up to 2 s moves a vote. The stalls of `noisy.json`, `hiccups.json` and the simulator's noise are at most 300 ms.
- A voter that has given up its vote leaves no farewell. Its restart sets a fence, and so causes an election, as that of any other node does.
- A rolling restart moves votes. After it more members have voted, and `node remove` asks all of those.
- The number of epochs for a long fault is as before: the takeover, the replacement, and two for the return. A busy cluster has a fifth if the stand-in comes after all. To replace the dead writer in the takeover's own epoch would save one, but that is before a stall can be told from a death.
- While a cluster is upgraded from 0.4.0, its old nodes stop as they did.

## Stories that changed

| story | change |
| --- | --- |
| `TestAVoterKeepsItsVoteThroughAShortPause` | The pause is 0.5 s, and was 1 s. The old one contradicts the amended promise. |
| `TestVotersThatGiveWayStandIfNobodyElseCanWin` | Its voter is down for 0.45 s, and was for 0.8 s. It must still vote when it is back. |
| `TestANodeThatStartsOrJoinsHoldsNoLease` | The node starts 200 ms sooner, and its answers about tokens are held until the same moment. Its absence had held the lease for 300 ms, just what earns a grace, so the story passed by the phase of a sweep. A stop that takes longer made it fail on 3 seeds of 10. |
| `TestAStandInDoesNotWaitForALimpingSource` | It waits until every node has named the slow disk, and no longer for 3 s. The stand-in now comes before that verdict. It passes on ten seeds, of which one had failed. |
