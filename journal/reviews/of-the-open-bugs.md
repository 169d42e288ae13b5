# An independent review of the reasons for leaving bugs open

| bug | verdict |
| --- | --- |
| [A second rebuild](../bugs/second-rebuild-with-a-wrong-clock.md) | The proof forgot the nodes' clocks. The command now refuses a clock that most of them contradict. It holds for clocks that are wrong together. |
| [A consumer that reads ahead](../bugs/consumer-that-reads-ahead.md) | The proof holds. No fix is left to try. |
| [A rebuild beside a sound store](../bugs/rebuild-beside-a-sound-store.md) | Likewise. |
| [One tenant erases history](../bugs/one-tenant-erases-history.md) | Two attempts failed. A quota that the operator sets is untried, and is a new feature. |
| [A group that the supervisor hasn't seen](../bugs/group-unseen-by-a-starved-supervisor.md) | Attempts failed. A filter of system calls was untried then. It has since been built, and made healthy commands fail. |
| [The wait for an absent node](../bugs/restart-waits-for-an-absent-node.md) | The proof holds for a node that is absent. It doesn't cover a stalled voter, for which a first trial in the model found no violation. |

Of [the seven limits that were said to break no promise](limits-after-failures.md), six don't. [Packet loss on one node](../bugs/lossy-node-keeps-its-shards.md) had been held against promise 44 alone. It breaks 51, and is now an open bug.

## A story that passed by luck

`TestTwoNodesThatAreAboutAsSlowDoNotTakeTurns` failed on 21 of seeds 1 to 40. In the two that we read, 7 and 8, the nodes never took turns.
A new cluster first orders its homes by load at 12 s, which was within the story's 30 s. That changed the second homes, and so moved one or two shards once.

The nodes now turn slow 16 s later, which keeps the phase of their delays. The 5 s to settle, the 30 s and the limit of no epoch are as they were.
It passes on seeds 0 to 40, and fails on all of them without the rule that it guards.
