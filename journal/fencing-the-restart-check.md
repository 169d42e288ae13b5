# Fencing the restart check

## The problem

An independent review made the real code acknowledge two appends at one offset, with one old disk and lost messages. It was the second and third hole where the restart check meets a change of voters. Over 100,000 random seeds had found none of them, and an exhaustive model found each in under 20 steps.

The rule that was wrong: **an answer to the check was a report, and not a promise.** A voter could say "I lack that entry", receive it a moment later, and complete a quorum with the acknowledgement of the asker's earlier boot. So the check had to guess who might be collecting a quorum, and each kind of change of voters added a case.

## The options

| option | result |
| --- | --- |
| Also wait for a voter whose promotion is pending | Mends one story of three. A demoted voter that still stands forks the map in 20 seeds of 20. |
| A leader steps down when it hears a voter's new boot | Unsafe. The leader in both stories is cut off from the new boot. |
| Crash vectors | Safe in the review's model only with ordered boots that survive a rollback, and needs a vector on every Raft message. |
| **A fence:** a second round, in which the voters sync a higher term | Safe in every search. Raft's term is already ordered, durable and on every message. |

These results are the review's. We took the fence, and [modelled it again](modelling-the-restart-check.md) with what that model left out.

## What the real messages added

The review's patch passed its model, and reading it beside Raft's code showed two more ways round it.

- **Raft counts a stale pre-vote.** The argument needs a candidate to be at most one term ahead of a quorum. A pre-vote that was granted for term T is still counted when the candidate, now in T, asks about T+1. Its sender may be in T-1. Such grants are now dropped.
- **A late answer could replace a newer one.** The node keeps one answer from each voter. An answer to the first round that arrived after the second would have lowered the log that a candidate must have. It is now ignored.

A node with a farewell leaves the second round out, unless its log is older than the farewell. A voter answers again as soon as the term is synced, where the patch waited for the next question.

## What it costs

A voter whose disk is stalled can't give the promise, so it holds up another voter's restart as one that is down does.

Medians of 30 simulated runs on three nodes:

| | bbc4ec4 | the review's patch | now |
| --- | --- | --- | --- |
| a killed voter is ready again | 15 ms | 146 ms | 8 ms |
| its shard's epoch is closed | 8 ms | 44 ms | 8 ms |
| the first close after a power cut of all | 18 ms | 118 ms | 185 ms |

The middle column is from the review's own runs. We didn't trace the power cut's extra time. It is about one repeated campaign, and small beside a machine's boot.

## What the models and a review found next

An independent review, with the code and the models open, found no hole in the fence. It found two beside it, both older.

- **Empty disks could pass a check with no witness.** An old disk named two voters that had since been retired, and new machines stood at both addresses. Each counted as a lost disk, so the node asked nobody, and then helped to elect a stale voter. The model found this first, in 11 steps. A lost disk now excuses a voter only while the others are a majority.
- **A retired voter's disk is a lost disk until every member has heard of it.** If a voter is cut off while a second is retired, and the third is then rolled back, the first and third can run a second store. To them it looks exactly like one wiped disk, so no rule of theirs can help. The guarantees now count a removal as the one bad disk until status lists no problem.

The model of a shard found a recovery that took a rival's half-finished copy for damage, and asked for `accept-loss` though nothing was lost. It had kept each replica's first reply. It now asks all of them again until it can decide.
