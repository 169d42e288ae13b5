# A cluster with no CPU to spare kept a silent follower for 20 s

**How it showed.** Five nodes are 80% busy, and one is frozen. After 6 s it was still a replica of its 12 shards. They served, but a second failure would have stopped them. With room, another node took its place after 1.5 s. An independent review of the documents added the test.

**Cause.** Catching up the stand-ins takes CPU just when the cluster lacks a node, so it was put off (`timing.LatestReplacement`). We had taken dropping a follower and adding its stand-in for one step.

**What failed.** Replacing it after 1.5 s, as elsewhere. On twenty busy clusters that [raised the typical p99](busy-stories-on-one-seed.md) from 616 to 1,354 ms, and `TestABusyClusterWaitsLongerForAFrozenFollower` fails with it.

Replacing the shards one after another, from 1.5 s on, only traded one test for the other. That story allows 740 ms.

| spread over | typical p99, in ms | shards that still have it after 6 s |
| --- | --- | --- |
| 3.5 s | 1,135 | 0 |
| 8 s | 880 | 6 |
| 18 s | 753 | 9 |

**Fix.** The follower is dropped after 650 ms, and only the stand-in waits. Either replica can end an epoch of two, so the shard outlives a second failure. See [ready for a second failure](../second-failure.md).

**Test.** `TestABusyClusterSoonReplacesASilentFollower` (slow), which now allows 1 s, and then crashes a second node.
