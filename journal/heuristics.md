# A test for each heuristic

A review switched off 13 heuristics, and no test failed. The checkers see only wrong answers, and a heuristic only saves time or work. So each now has a test of what it saves, and `make heuristics` switches each off in turn and wants that test to fail.
The list that counts is in `internal/sim/mutants`. These are the entries as we first wrote them, with what happened without each.

## The protocol

| heuristic | test | without it |
| --- | --- | --- |
| stagger | `TestOnlyOneFollowerTakesOver` | Both followers recover each shard of a dead writer (8 recoveries for 4 shards, against 4). |
| finish-after | `TestSealedFollowersLeaveASlowHandoverToTheWriter` | Sealed followers compete with a writer that is handing over (4 competing recoveries, against 0). |
| replace-after | `TestShardsGetWritersBeforeAnyFollowerIsReplaced` | Working shards are sealed to replace a follower while others still lack a writer (7 or 8 shards, against 0). |
| handover-after | `TestClientsAreConnectedToAReturningNodeBeforeItWrites` | A returning node writes before clients have connected to it (17 to 19 of 20 clients not connected, against 0). |
| next-home-after | `TestEachShardsFirstEpochIsOpenedOnceByItsFirstHome` | All three homes open a shard's first epoch, and it has to move (32 to 35 epochs for 20 shards, against 20). |
| wait-for-founders | `TestFirstEpochsWaitForAFounderThatHearsOfTheFoundingLate` | A shard's first epoch leaves out a founder that is just starting, and has to move (28 to 34 epochs, against 20). |
| paced-moves | `TestAStoppingNodeSealsAFewShardsAtATime` | All of a stopping node's shards are down at once (17 to 31 of 36 shards, against 9 to 12). |
| seal-only-if-closable | `TestAShardGoesOnWithoutTheEpochStore` | Shards are sealed while the epoch store has no quorum, and stay down. |
| news-tick | `TestAKilledWriterIsReplacedWithoutWaitingForTicks` | Each step of a failover waits for the next tick (22 ms, against 4). |
| gather-closes | `TestEachNodeProposesItsClosesTogether` | A node's recoveries end in several maps (9 to 12 maps, against 3 or 4). |
| copy-timeout | `TestARecoveryStartsAgainWhenTheOnlyCopyOfItsTailDies` | A shard stays down for as long as the only holder of its chosen tail is dead. |
| early-records | `TestFollowersKeepRecordsThatComeBeforeTheirEpoch` | An epoch's first append waits to be sent again to a follower that got the map late (165 ms, against under 3). |
| route-push-gap | `TestANodeThatTakesOverInStepsSpacesItsPushes` | A node pushes routes to every client for each shard that it takes over (4 pushes, against 2). |
| others-push-after | `TestANodeThatTookNothingOverPushesRoutesOnce` | Every node pushes routes to every client for each new map of a failover (5 pushes, against 1). |
| quiet-handover | `TestAPlannedHandoverPushesNoRoutes` | Routes are pushed to every client for a handover that no append waits for (1 push, against 0). |
| push-before-exit | `TestAStoppingNodeTellsItsClientsWhereItsShardsWent` | Clients still send to a node that has stopped, until another node tells them (103 ms, against 2). |
| push-after-late-death | `TestClientsHearOfAHandoverWhoseOldWriterThenDies` | Clients wait on a dead node for a shard that it had already handed over (503 ms, against 202). |
| parking | `TestARequestThatIsAheadOfItsNodeWaitsForTheEpoch` | A client that hears of an epoch before its writer does is turned away. |
| campaign-stagger | `TestVotersStandOneAfterAnother` | Both remaining voters stand at once (12 to 14 campaigns in 5 elections, against 5). |
| slow-election | `TestAnElectionOnSlowDisksIsNotCutShort` | On slow disks, voters stand again before a vote can be synced (no leader in 30 s, against 2 to 4 s). |
| election-doubles | `TestAFastCandidateWaitsForASlowVoter` | A candidate with a fast disk never waits long enough for a voter with a slow one (no leader in 30 s, against 2.7 to 3.6 s). |
| election-follows-sync | `TestAnElectionOnSlowDisksIsNotCutShort` | Elections on slow disks take about three times as long (4.5 to 5.5 s, against 1.6 to 2.2). |
| brisk-election | `TestAVoterDoesNotWaitOutATermInWhichNobodyStands` | After spoilt elections, a voter waits for seconds though no disk is slow. |
| replace-voter-after | `TestAVoterKeepsItsVoteThroughAShortPause` | A voter loses its vote to a pause of one second. |
| wait-for-raft | `TestANodeDoesNotAskForMapsThatRaftIsBringing` | Nodes ask for whole maps that Raft is about to bring (1 to 9 questions for 20 maps, against 0). |
| ask-where-heard | `TestANodeDoesNotAskForTheMapWhereItIsNotHeard` | A node keeps asking for the map from a peer that can't hear it. |
| save-commit | `TestANodeThatRestartsAloneHasTheLastMap` | A voter restarts with an older map than it had, and a rebuild from it would give up the difference. |
| help-replace-voter | `TestAStoppingVoterWaitsUntilADeadOneIsReplaced` | A voter that stops beside a dead one takes the quorum with it. |
| help-drop-replica | `TestTwoNodesRestartInTurnBesideADeadThird` | A clean restart beside a dead node leaves shards waiting for the dead one. |
| rewind-once | `TestOneLostEnvelopeIsSentAgainOnce` | One lost envelope is sent again for each later one (6 to 8 times, against 1). |
| tell-commits | `TestAWatchAtAFollowerGetsTheLastEventPromptly` | A watch at a follower gets a quiet shard's last event up to a second late (1 s, against 10 ms). |
| keep-in-memory | `TestAFollowerThatMissesAQuarterOfASecondKeepsItsEpoch` | A follower that missed a few records needs a new epoch. |
| repair-burst | `TestRepairReachesItsRateThoughTicksAreCoarse` | Repair runs well below its rate (1.9 s, against 1.1). |
| checkpoint-after | `TestAQuietShardLeavesNothingToReplay` | A restart replays a quiet shard's records, however old they are (20 records, against 0). |
| checkpoint-ratio | `TestALargeStateIsCheckpointedLessOften` | A large state is written out again for every few records (20 checkpoints, against 3 at most). |
| paced-checkpoints | `TestCheckpointsThatFallDueTogetherAreMadeAFewAtATime` | A node encodes every shard's checkpoint in one turn (30 in a sweep, against 4). |
| short-ttl-extra | `TestTheShortestLeaseSurvivesASearchForTheOnlyNodeInReach` | A 1 s lease expires while its holder looks for a relay to the writer. |
| probe-gap | `TestRenewalsThatComeCloseTogetherShareProbes` | Nearly every renewal costs a probe of its own (about 155 probes for 200 renewals, against 21). |
| follower-probe-gap | `TestAFollowerThatNobodyReadsFromSeldomProbes` | Idle followers probe in every sweep (50 probes in 5 s, against 5). |
| batch-gap | `TestABusyWatchGetsItsEventsInBatches/fast_commits` | A busy watch gets a message for each commit (about 350 messages for 400 events, against 68). |
| batch-gap-follows-commits | `TestABusyWatchGetsItsEventsInBatches/slow_commits` | A node whose commits are slow sends its watchers as many messages as a fast one (66 messages, against 22). |
| catch-up-backs-off | `TestTheRateFollowsLateness` | Watchers that are behind are read for at full rate on a node whose turns are late. |
| shared-pages | `TestAHerdSharesItsPages` | Each watcher of a herd reads the same records from the disk (305,580 records read, against 50,000 at most). |
| pages-double | `TestAWatcherThatIsFarBehindGetsLargePages` | A watcher that is far behind costs a read for every 32 KiB (124 reads, against 40 at most). |
| stalled-watch-rests | `TestAWatcherThatStopsReadingSoonStopsWakingItsNode` | A watcher that has stopped reading wakes its node every millisecond (1,000 times a second, against 100 at most). |
| cursor-slack | `TestAQuietWatchResumesJustBeforeItsNextProgressMark` | A quiet watch's cursor is trimmed between two progress marks (3 resyncs in 3 reconnects, against 0). |

Times are simulated. Ranges are over 8 seeds.

## The client

| heuristic | test | without it |
| --- | --- | --- |
| widen-when-refused | `TestStuckWorkLooksBeyondTheNodesThatItHearsFrom` | work that a cut-off node keeps turning away never finds the new writer |
| widen-when-silent | `TestStuckWorkLooksBeyondTheNodesThatItHearsFrom` | work for a silent writer waits for routes from nodes that are cut off with it |
| dial-followers | `TestANodeThatIsBackAsAFollowerIsDialledBeforeItWrites` | every client connects to a returning node at the moment of the handover |
| forget-outage | `TestANodeThatWasAwayIsNotPacedAsIfItWereOverloaded` | a node that was away gets its shards back with only a few writes allowed in flight |
| refusals-before-tunnel | `TestADeadProcessIsNotTunnelledToDuringAFailover` | every client asks the survivors to relay to a dead process during the failover |
| revive-after-cut-off | `TestTheFirstAnswerAfterACutOffHasEveryNodeDialledAfresh` | after the client's network heals, work waits for a dial that is deep in its back-off |

## Health and placement

A second review found that twelve entries here named a table test of their own arithmetic, and that four heuristics had no entry. So when the health rule was rebuilt, we made the test stricter: a heuristic stays only if some figure of a whole cluster is worse without it.
We hoped that this would take the list from 41 entries to 25. **It took it to 68.** Seven entries went with the old rule. But reading the new code for unlisted heuristics found many more, and for all but one we could write a short story that is worse without it.

That one, the balancer's wait until half a window was measured, is deleted. A story that is written for a heuristic shows that it can help, and not how often it does. [A later pass](reacting.md#which-heuristics-save-a-client-anything) measured clients' waits in these stories. Of those below, tell-far-nodes, slow-stand-in-last and partners-first are gone since.

These are the figures of the entries that were new or had only a table test. `internal/sim/mutants/heuristics_health.go` names each story. Ranges are over two to four seeds, and the busy stories have one.

| heuristic | figure | with | without |
| --- | --- | --- | --- |
| patience-fades | a crash, ten minutes after a stall | 215 ms | 255 ms |
| outages-teach-nothing | a crash, after an outage | 55 ms | 315 ms |
| pauses-count-little | epochs, when all wake from a pause | 0 | 4 |
| lag-median | epochs, when three of five are slow | 0 | 4 to 6 |
| lag-mean | of 8 seeds of general packet loss, those that end an epoch | 0 | 4 |
| lag-margin, lag-patience | epochs, for 4 ms of delay or a late moment | 0 | 4 |
| lag-debt | longest wait, beside a node that runs a fifth of the time | 3 ms | 42 ms |
| tell-far-nodes | time to relieve a slow node of sixteen | 330 ms | 330 to 890 ms |
| limits-have-hysteresis | times that a barely slow disk is logged in 10 s | 5 | 45 to 55 |
| slow-keeps-its-place | epochs in 30 s, with two nodes about as slow | 0 to 1 | 24 to 34 |
| room | p99 of a busy cluster with a slow node | 56 ms | 125 ms |
| shared-patience | epochs, at a second node's stall | 0 | 8 |
| late-replacement | p99 of a busy cluster with a frozen node | 173 ms | 1.2 s |
| slow-disks-need-room | epochs ended in 20 busy clusters with two slow disks (the p99, once 44 against 261 ms, is now 191 against 205) | 0 | 155 |
| busy-repair | p99 during repair | 86 to 132 ms | 129 to 179 ms |
| busy-ends-probation, busy-hands-back | p99, 2 s after a frozen node is back | 14 ms | 192 and 170 ms |
| shortest-probation | epochs in 6 s, beside a flapping node | 4 | 12 |
| forgiveness | time to get a shard back, after 17 calm minutes | 10.5 s | 18.5 s |
| home-needs-room, slow-writer-last | shards that a throttled node gets when another dies | 0 | 5, and 2 to 3 |
| reseat-gap | epochs in 40 s, for a follower that gets no records | 2 | 9 |
| behind-twice, reseat-is-a-return | time short of that copy, of 180 s | 87 s | 180 and 179 s |
| no-slow-for-slow | voters replaced in 6 s | 0 | 13 |
| slow-stand-in-last | copies that move to a slow disk | 0 | 0 to 4 |
| partners-first | new pairs of partners after a crash | 7 to 8 | 11 to 13 |
| overdue-heartbeats | time that a cut-off node keeps its callers | 244 ms | 994 ms |
| balance-hysteresis | epochs in a minute of even load | 0 | 2 |
| idle-load | epochs in 45 quiet seconds | 0 | 4 to 12 |
| load-window-doubles | epochs in 150 s of shifting load | 5 to 6 | 19 to 26 |

A busy story is one set of machines, so we also ran four busy cells of the sweep without each of four heuristics. Each figure is the p99 in ms, and then the epochs.

| without | 3n-0z-load70-stall60s | 5n-0z-load70-stall60s | 5n-0z-load70-stall10s | 5n-0z-load80-stall60s |
| --- | --- | --- | --- | --- |
| nothing | 78, 120 | 54, 99 | 271, 235 | 193, 90 |
| shared-patience | 82, **225** | 44, **153** | 266, 253 | 207, **137** |
| busy-ends-probation | **354**, 120 | 50, 81 | 265, 236 | **368**, 68 |
| busy-hands-back | **354**, 120 | 61, 105 | 266, 224 | **335**, 54 |
| worst-jitter | 66, 90 | 56, 102 | 311, 290 | 225, 110 |

Shared patience saves epochs and not waiting: in its story the p99 is 346 ms with it and 169 ms without. The sweep doesn't tell whether worst-jitter helps. Two more cells, with a frozen node, varied too much to say anything.

Writing the stories found one fault. The rule that replaces a follower which falls behind twice did nothing: the follower was welcome again as soon as any stand-in was, and then won as a home. It was re-seated every 20 s for ever, beside two idle nodes.
And seven older entries had stopped noticing, mostly because a follower now keeps its place for longer. Keep-in-memory no longer saves a follower's epoch, which keep-for-follower does. It stays for watchers.

## Faults that writing the first tests found

| finding | cause | fix | test |
| --- | --- | --- | --- |
| A healthy zone 20 ms (round trip) away lost all its copies and its vote for good. Losing another zone then stopped shards. | It is always "slow", and stand-ins and new voters were chosen by health before zone. | The third replica goes to a missing zone even if that node is slow. A slow voter stays if the voters would cover fewer zones without it. Writers still move away. | `TestADistantZoneKeepsItsCopiesAndItsVote` |
| A shard that slows whichever node writes it was passed round for ever, with every other shard: 233 epochs in 30 s on 10 shards, in the second minute. Now 22, as probations double. | Each newly slow node took the allowance from the last one, which was on probation. | A node relieved for slowness keeps its claim until its probation ends. | `TestAShardThatSlowsItsWriterIsNotPassedRoundForEver`, `TestJudge` |
| With one cut link and two slow ones, a shard changed epoch 12 times in 10 s, without end. | One node found the first home slow and took over, then handed to the second home, which found it well and handed back. | A node that took a shard from a home that it still finds slow doesn't hand it on to a later home. | `TestNodesThatDisagreeAboutASlowOneDoNotPassItsShardsRound` |
| Two slow nodes could take a shard from each other without end (reasoned, and shown only in the table test). | Each node spends the allowance by its own view, so each may think only the other relieved. | A slow node never takes over from a slow one. | `TestReview` |
| A slow follower that can't be spared got a new epoch each time it fell behind (table test only). | The exception covered only relieved followers. | It covers every slow one. | `TestReview` |
| Real storage could answer a test sync without having synced its block. | The commit under way released its waiter. | It becomes a waiter only when a commit takes it up. | `TestATestSyncIsNotAnsweredByAnEarlierOne` |

## Seen, and left alone

- Two flapping nodes of three or four: the allowance is one, so work keeps moving (15 and 29 epochs in the second 30 s, 8 shards). Five nodes: 5; sixteen: 0.
- Read, not run: on four nodes with one dead, a slow node is not relieved until the dead one is marked away.
- Read, not run: a node with one false alarm every 10 minutes ends on the longest probation. On three nodes its shards then stay on two replicas.
- A writer's seals follow its records, but its Copy orders use the control lane, and seal too. So the lane helps only while records queue for less than the writer's sync takes (with a 5 ms queue and a 0.7 ms sync, both followers fetched).
- The slow verdict caps the silent timeout in practice: with a timeout of seconds, a crashed writer was replaced after 320 ms.
- With two of three disks full and 80 appends/s, the longest wait for an append's answer grew to 18 s. The cause was not looked into.
- The two calls of `widen` in subscription.go have no test of their own.
- 400 random mixes of lasting faults (3 to 9 nodes, with and without zones: slow, throttled, dead, full, stalled, one-way cuts, slow links, dead lane, restart, drain) all settled after healing. One was still moving after 25 s (a borderline slow node, whose probation was doubling). Two had no leader: one had no quorum, and one had a restarted voter cut from another.
