# With two slow nodes, a busy cluster goes on moving shards

**Open.** Rank 351: When two nodes of a busy cluster are about as slow, shards can keep changing epochs for a minute or more. Mend or drain one of them.

**How it shows.** [An independent review](../reviews/replaced-tests.md) delayed two of five simulated nodes by 25 to 60 ms. At 40% of the CPU, 43 epochs ended in 30 s before it settled. At 50% some still ended after a minute. It was not tried on real processes.

**Cause.** Traced in part. Each replacement of a slow follower gave a simulated node a turn of over 100 ms. It was suspected, the verdicts on the slow nodes lapsed for want of witnesses, and shards moved back. Nobody was relieved for the next 15 s, which is how long a link counts as full.

**What was tried.** [Keepalives](../detecting-by-the-stream.md) now cover such turns. That was not enough for this test, and nor was taking the nodes' pauses off the measured queue.

A shard that had changed a slow follower also waited out that probation before it left a slow writer. In `TestTwoSlowNodesOfABusyClusterDoNotTakeTurns` one therefore left at 39 s, where the story allows 35. Such a strike no longer delays its first move from a slow writer. Excusing every move let a `Backoff` cycle through 1,965 changes in an hour, against 68, as an independent review showed. `make sweep` was not run on that change.

A verdict that lapses for a moment [no longer brings replicas back](../failing-over-at-peak.md#harm-that-we-found-on-the-way), which nearly halves the changes. The 15 s for which a link counts as full remain.

Two changes to the verdicts were then tried on the test's cluster. Neither was kept, since each leaves the bug on some seeds.

| epochs that ended after 15 s | seed 0 | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- | --- |
| unchanged | 8 | 1 | 15 | 8 | 28 |
| A link doesn't count as full while most partners are busy or slow. | 1 | 1 | 15 | 0 | 28 |
| A node stays slow until its delay is below the limit at which it became so, however late the others are. | 0 | 0 | 7 | 0 | 8 |

The second passed the other stories of busy and slow nodes, and is where to go on. But it would keep a node relieved through a surge that makes all nodes late, and `make sweep` was not run on it.

At f918ee69, `TestOnlyTheSlowestOfTwoSlowNodesIsRelieved` fails with `-seed 1` and `-seed 2`. In the second, both slow nodes passed for well after 4 s, and the slowest had its shards back when the story ended.

**Test.** `TestABusyClusterSoonSettlesWithTwoSlowNodes`, a slow story, is expected to fail. It wants no change after 15 s, which is what the stories of an idle cluster allow. It plays five clusters, since after the work on speed those of seeds 0 and 1 settled, and the other three still ended 7 or 8 epochs.
