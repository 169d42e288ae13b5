# A cluster with no CPU to spare keeps a silent follower for 20 s

**Open.** Rank 316: A cluster with no CPU to spare keeps a silent follower for 20 s, in which a second failure stops those shards.

**How it shows.** Five nodes are 80% busy, and one is frozen. After 6 s it is still a replica of its 12 shards. They serve, but a second failure would stop them. With room, another node takes its place after 1.5 s. The guarantees gained this limit with [the rule that has it](../reacting.md). An independent review of the documents added the test.

**Cause.** Catching up the stand-ins takes CPU just when the cluster lacks a node, so it is put off (`timing.LatestReplacement`).

**What was tried.** Replacing it after 1.5 s, as elsewhere. On twenty busy clusters that [raised the typical p99](busy-stories-on-one-seed.md) from 616 to 1,354 ms, and `TestABusyClusterWaitsLongerForAFrozenFollower` fails with it.

Replacing the shards one after another, from 1.5 s on, only trades one test for the other. That story allows 740 ms.

| spread over | typical p99, in ms | shards that still have it after 6 s |
| --- | --- | --- |
| 3.5 s | 1,135 | 0 |
| 8 s | 880 | 6 |
| 18 s | 753 | 9 |

**Test.** `TestABusyClusterSoonReplacesASilentFollower` (slow) is expected to fail.
