# The busy stories judged the code by one lucky cluster

**How it showed.** Ten of the twelve stories in `busy_test.go` failed on 2 to 18 of 20 other seeds.

**Cause.** The seed sets the machines' speeds, and at 80% load most seeds give some machine more than it can carry. The limits were fitted to seed 0.
Timing alone matters little: with the same speeds and three other sequences of latencies, the geometric mean of a story's p99 moved by under 3% in five stories, and by up to 12% in the other two.

**Fix.** Each story plays seeds 0 to 19. Seed 0 keeps its old limit. A second limit covers all twenty: the geometric mean of the p99s, or the sum of the counts.
It lies above what ad4b8b0 gives, and below what the story gives with its heuristic switched off. `make heuristics` still catches all ten that these stories guard.

| story | ad4b8b0 | limit | heuristic off |
| --- | --- | --- | --- |
| DoesNotIdleASlowNode | 196 ms | 240 | 525 |
| KeepsItsCopiesOnTwoSlowDisks | 186 ms | 230 | 815 |
| ABusyClusterSoonGivesWorkBack | 438 ms | 520 | 582, 617 |
| WaitsLongerForAFrozenFollower | 616 ms | 740 | 1,354 |
| ASlowNodeIsNotIdledAtTheCostOfABusyOne | 137 ms | 170 | 268 |
| OneSwampedNodeSoonGivesWorkBack | 49 ms | 60 | 76 |
| RepairLeavesABusyClusterItsCPU | 140 ms | 170 | 184 |
| OneNodesStallMakesABusyClusterPatientWithAll | 64 epochs | 64 | 160 |
| OutlastsAStallThatIsLongerThanTheLast | 5 epochs | 12 | 81 |
| GivesNoWorkToANodeThatIsBackForAMoment | 96 epochs | 120 | |
| AFlappingNodeComesToRestOnABusyCluster | 0 shards | 4 | |
| DoesNotWaitLongerForAStuckFollower | 0 shards | 0 | |

One story then lost its limit for seed 0. In `OneNodesStallMakesABusyClusterPatientWithAll`, a cluster moves either no shard or about eight, and 8 of the 20 moved some at ad4b8b0.
When founders began to wait for a second, the speeds shifted against the story: seed 0 moved eight, and all twenty together 44. Its limit for all twenty came down from 96 to the 64 of ad4b8b0.
An independent review found why some move. With the turn in which the node wakes, its first stall of 300 ms was a silence of 373 to 384 ms on seed 0, and over 360 ms is an outage, which teaches no patience.
That was [a bug of its own](waking-stall-taught-no-patience.md). With it fixed, the story has its stall of 300 ms and its limit for seed 0 again, and 16 for all twenty.

**Tests.** Those of the table, such as `TestABusyClusterDoesNotIdleASlowNode`, and `TestOneNodesStallMakesABusyClusterPatientWithAll`.

**Cost.** They take about three minutes of CPU, so they moved from `make test` to `make test-slow`.
