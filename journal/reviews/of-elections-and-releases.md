# An independent review of elections, patience, releases and forks

**Found and fixed.** [A stand-in still trusted old answers](../bugs/paused-stand-in-trusted-old-answers.md), if it had asked again before it read them. [A node took its wait to become a member for a stall](../bugs/own-stall-taught-no-patience.md), which made a new, busy cluster's failovers four times as slow.

**What held.**

- [A voter waits for its candidate](../bugs/full-follower-was-no-fault.md). In 300 elections the candidate was left alone, killed, frozen or filled as its votes came, or lost them. None stalled. Where the old leader's disk was full and the candidate was killed, the median wait rose from 42 to 163 ms, which is within the recorded cost. The slowest of those with a full leader took 222 ms, and 242 ms before.
- A busy node that had stalled and was then cut off knew within 485 ms that it had no way to the epoch store. The trust in tokens allows a second. Leases were only read: nothing in the registry uses the patience.
- [Forks](../bugs/void-checkpoint-counted-as-saved.md). Twenty more runs of three losses in a row had checks added. No replica saved the same state over and over, the horizon reached the end of the log, and the shard outlived one more death. [A writer](../bugs/fork-past-a-silent-peer.md) whose questions were dropped for 20 s then served with the whole registry, on ten seeds.

**Changed tests and checkers.**

| change | verdict |
| --- | --- |
| L1 loses its excuse for a full follower | Stricter, and in that as at ad4b8b0. It still excuses a full writer in two more cases than then. Both are unplanned changes of writer, which the guarantees allow. |
| The story of the full follower tells the checkers of its fault | Right, since it withholds Raft's messages. Its own bounds are the same, and it is newer than ad4b8b0. |
| L3 on drops | Stricter than just before, but it forgave old answers that were read late. It now counts from when the home answered. At ad4b8b0 it forbade every drop above the horizon, which rule 11 now allows while three homes have the records. It asks only that the disk has been near its limit since it was opened. |
| The story of the 300 ms stall | Stricter than at ad4b8b0: no epoch on twenty clusters, where it played one. |
| [The outside checker's self-test](of-new-tenants-and-leases.md#the-checker-from-outside) | As strict. |

**A story that passed by luck.** `TestVotersStandOneAfterAnother` timed out on 5 of 60 seeds. In the one that was traced, the leader that it killed was the shard's writer four times in a row, so the probation was rightly 32 s, and `Settle` waits for 30. Between elections it now uses `SettleAfterProbation`, and passes on all 60. Its limit on campaigns is the same.
