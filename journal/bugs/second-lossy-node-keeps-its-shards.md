# A node that lost packets kept its shards, if another had just done so

**Fixed.** A node that the others find slow no longer remembers its delays as a full link.

**How it showed.** An independent check of every promise saw keyed appends wait 12.7 s under packet loss at one node, and 4.96 s on a quieter machine. An earlier one [saw 5.2 s](../reviews/the-last-check-from-outside.md). Starvation was blamed.

The bench then showed such waits on a nearly idle cluster: five nodes, 300 appends a second, and each node in turn losing a fifth of its packets for 12 s, 6 s after the last. We have no logs of the checks' runs, so it is likely, and not proved, that they had this cause.

| longest append wait, in s | first node | the next five |
| --- | --- | --- |
| before | 1.3 | 6.4, 7.5, 7.5, 6.2, 7.9 |
| after | 0.5 | 0.4, 0.7, 0.8, 0.7, 1.2 |

An independent test of faults then showed it on idle cores. On its schedule, keyed appends waited up to 9.2 s without the fix, and a live lease of 1 s was lost. With it they waited 0.8 s, and every promise held.

**Cause.** Lost packets delay a node's pings, which it takes for a full link. It said so for 15 s after they had ended. While it counted as slow, nobody heeded that. Once it was well again, its word meant that the cluster had no room, so the next slow node was not relieved.

**Fix.** While the others find a node slow, its link counts as full only for as long as the delay lasts (`health/load.go`). Links that are all full single out no node, and are remembered as before.

**Cost.** A node that was singled out for a link that really is too narrow may be given another's shards up to 15 s sooner.

**What is left.** A gRPC caller whose own connection is to the lossy node waits for TCP. At a loss of 30% each way that took up to 9 s, in a run before the fix in which the shards had left after 5 s. It was not traced further.

**Test.** `TestShardsSoonLeaveANodeThatLosesPacketsJustAfterAnother`.
