package mutants

// protocolHeuristics are those of the log, the epoch store, leases, routes and watches.
var protocolHeuristics = []Heuristic{
	// Who changes an epoch, and when.
	{"stagger", "both followers recover each shard of a dead writer",
		story("TestOnlyOneFollowerTakesOver"), []Edit{
			{"protocol/placement/review.go", "change.Wait += timing.Stagger", ""},
		}},
	{"finish-after", "sealed followers compete with a writer that is handing over",
		story("TestSealedFollowersLeaveASlowHandoverToTheWriter"), []Edit{
			{"protocol/placement/review.go", "Wait: timing.FinishForWriterAfter", "Wait: 0"},
		}},
	{"replace-after", "working shards are sealed to replace a follower while others still lack a writer",
		story("TestShardsGetWritersBeforeAnyFollowerIsReplaced"), []Edit{
			{"protocol/placement/replicas.go", "case !m.SeemsDead() && s.follower(m).IdleFor < c.replaceAfter(m):", "case false:"},
		}},
	{"handover-after", "a returning node writes before clients have connected to it",
		story("TestClientsAreConnectedToAReturningNodeBeforeItWrites"), []Edit{
			{"protocol/placement/review.go", "change.Wait = timing.HandoverAfter", ""},
		}},
	{"next-home-after", "all three homes open a shard's first epoch, and it has to move",
		story("TestEachShardsFirstEpochIsOpenedOnceByItsFirstHome"), []Edit{
			{"protocol/placement/review.go", "time.Duration(rank) * timing.NextHomeAfter", "0"},
		}},
	{"wait-for-founders", "a shard's first epoch leaves out a founder that is just starting, and has to move",
		story("TestFirstEpochsWaitForAFounderThatHearsOfTheFoundingLate"), []Edit{
			{"protocol/placement/review.go", "change.Wait += timing.NextHomeAfter", ""},
		}},
	{"planned-handover", "appends wait for the epoch store in every planned change",
		story("TestAHandoverDoesNotWaitForTheEpochStore"), []Edit{
			{"protocol/shardlog/handover.go", "change.Writer == 0 ||", "true ||"},
		}},
	{"paced-moves", "all of a stopping node's shards are down at once",
		story("TestAStoppingNodeSealsAFewShardsAtATime"), []Edit{
			{"protocol/shardlog/policy.go", "moves--", ""},
		}},
	{"seal-only-if-closable", "shards are sealed while the epoch store has no quorum, and stay down",
		story("TestAShardIsNotSealedWithoutTheEpochStore"), []Edit{
			{"protocol/shardlog/policy.go", "available := l.store.Available()", "available := true"},
		}},
	{"news-tick", "each step of a failover waits for the next tick",
		story("TestAKilledWriterIsReplacedWithoutWaitingForTicks"), []Edit{
			{"protocol/node/node.go", "since >= timing.NewsTick", "false"},
			{"protocol/node/node.go", "n.lastTick + timing.NewsTick", "n.lastTick + timing.Tick"},
		}},

	// A recovery's steps.
	{"gather-closes", "a node's recoveries end in several maps",
		story("TestEachNodeProposesItsClosesTogether"), []Edit{
			{"protocol/shardlog/close.go", "now-l.closesSince >= timing.GatherCloses", "true"},
		}},
	{"tails-with-seals", "a follower that lacks the last records fetches them, in four more hops",
		story("TestATailGoesWithTheSealOrItsAnswer"), []Edit{
			{"protocol/shardlog/sharetail.go", "bytes >= room", "bytes >= 0"},
		}},
	{"takeover-copies-at-once", "a copy of the tail first waits for the sync of other shards' records",
		story("TestATakeoverCostsAFewSyncs"), []Edit{
			{"protocol/shardlog/copy.go", "s.isReplica && c.At == s.at() && s.synced == s.tail", "false"},
		}},
	{"takeover-keeps-copied", "a new writer reads the tail that it has just copied back from its disk",
		story("TestATakeoverCostsAFewSyncs"), []Edit{
			{"protocol/shardlog/copy.go", "s.keepCopied(run)", ""},
		}},
	{"takeover-publishes-early", "a committed close waits for the sync of each node that takes it up",
		story("TestATakeoverCostsAFewSyncs"), []Edit{
			{"protocol/epochstore/raft.go", "s.publishDuringSave()", ""},
		}},
	{"takeover-beside-election", "a dead leader's shards are sealed only after the election",
		story("TestAnElectionAddsLittleToATakeover"), []Edit{
			{"protocol/shardlog/policy.go", "!available && l.store.ExpectsLeader()", "false"},
		}},
	{"takeover-votes-beside-sync", "a voter begins its sync only after the candidate's",
		story("TestAnElectionAddsLittleToATakeover"), []Edit{
			{"protocol/epochstore/raft.go", "ready.Messages = s.sendBesideSync(ready.Messages, raftpb.MsgVote)", ""},
		}},
	{"takeover-announces-win", "a new leader says so only at its next tick",
		story("TestAnElectionAddsLittleToATakeover"), []Edit{
			{"protocol/epochstore/campaign.go", "status.GetTerm() != s.wonTerm", "false"},
		}},
	{"takeover-by-longer-log", "an election waits out the turn of a voter that can't win",
		story("TestAVoterWithALongerLogStandsWithoutWaitingItsTurn"), []Edit{
			{"protocol/epochstore/raft.go", "s.standInsteadOf(m)", ""},
		}},
	{"copy-timeout", "a shard stays down for as long as the only holder of its chosen tail is dead",
		story("TestARecoveryStartsAgainWhenTheOnlyCopyOfItsTailDies"), []Edit{
			{"protocol/shardlog/recover.go", "now-r.decidedAt > timing.CopyTimeout", "false"},
		}},
	{"early-records", "an epoch's first append waits to be sent again to a follower that got the map late",
		story("TestFollowersKeepRecordsThatComeBeforeTheirEpoch"), []Edit{
			{"protocol/shardlog/follower.go", "s.early = append(s.early, earlyRun{from, m})", ""},
		}},

	// Telling clients.
	{"gather-routes", "a node pushes routes to every client for each shard that it takes over",
		story("TestANodeThatTakesOverInStepsSpacesItsPushes"), []Edit{
			{"protocol/session/routes.go", "set.host.Now() + timing.GatherRoutes", "set.host.Now() + 0*timing.GatherRoutes"},
		}},
	{"others-push-after", "every node pushes routes to every client for each new map of a failover",
		story("TestANodeThatTookNothingOverPushesRoutesOnce"), []Edit{
			{"protocol/session/push.go", "at+time.Duration(rank)*timing.OthersPushAfter", "at"},
		}},
	{"quiet-handover", "routes are pushed to every client for a handover that no append waits for",
		story("TestAPlannedHandoverPushesNoRoutes"), []Edit{
			{"protocol/session/routes.go", "is.Reason.IsHandover() &&", "false &&"},
		}},
	{"push-before-exit", "clients still send to a node that has stopped, until another node tells them",
		story("TestAStoppingNodePushesRoutesBeforeItExits"), []Edit{
			{"protocol/session/push.go", "case set.store.Retiring():", "case false:"},
		}},
	{"push-after-late-death", "clients wait on a dead node for a shard that it had already handed over",
		story("TestAHandoverIsPushedOnceItsOldWriterHasDied"), []Edit{
			{"protocol/session/push.go", "set.planPush(now + timing.OthersPushAfter)", ""},
		}},
	{"parking", "a client that hears of an epoch before its writer does is turned away",
		story("TestARequestThatIsAheadOfItsNodeWaitsForTheEpoch"), []Edit{
			{"protocol/shard/parking.go", "s.set.parkedBytes > s.set.tuning.PendingBytes", "true"},
		}},

	// The epoch store.
	{"campaign-stagger", "both remaining voters stand at once",
		story("TestVotersStandOneAfterAnother"), []Edit{
			{"protocol/epochstore/campaign.go", "s.campaignAt += timing.CampaignStagger", ""},
		}},
	{"slow-election", "on slow disks, voters stand again before a vote can be synced",
		story("TestAnElectionOnSlowDisksIsNotCutShort"), []Edit{
			{"protocol/epochstore/campaign.go", "now < s.patientUntil &&", "false &&"},
		}},
	{"election-doubles", "a candidate with a fast disk never waits long enough for a voter with a slow one",
		story("TestAFastCandidateWaitsForASlowVoter"), []Edit{
			{"protocol/epochstore/campaign.go", "min(2*s.electionTime, timing.LongestElection)", "s.electionTime"},
		}},
	{"election-follows-sync", "elections on slow disks take about three times as long",
		story("TestAnElectionOnSlowDisksIsNotCutShort"), []Edit{
			{"protocol/epochstore/campaign.go", "since := s.log.savingSince; since != 0", "since := s.log.savingSince; false"},
		}},
	{"brisk-election", "after spoilt elections, a voter waits for seconds though no disk is slow",
		story("TestALeaderIsSoonElectedAfterManySpoiltElections"), []Edit{
			{"protocol/epochstore/campaign.go", "min(s.electionTime, timing.BriskElection)", "s.electionTime"},
		}},
	{"replace-voter-after", "a voter loses its vote to a pause of half a second",
		story("TestAVoterKeepsItsVoteThroughAShortPause"), []Edit{
			{"protocol/epochstore/members.go", "return voter.SeemsDead()", "return true"},
		}},
	{"vote-moves-before-stop", "a voter that has stopped keeps its vote, and a second one's crash stops the store",
		story("TestANodeMayCrashJustAsAnotherHasStopped"), []Edit{
			{"protocol/node/leave.go", "n.store.AwaitsMoveOfVote() ||", ""},
			{"protocol/epochstore/members.go", "case voter.Said.Leaving:", "case false:"},
		}},
	{"dead-follower-goes-at-once", "shards that share a dead follower stop if another node crashes a second later",
		story("TestASecondNodeMayCrashASecondAfterTheFirst"), []Edit{
			{"protocol/placement/replicas.go", "!m.SeemsDead() && ", ""},
		}},
	{"wait-for-raft", "nodes ask for whole maps that Raft is about to bring",
		story("TestANodeDoesNotAskForMapsThatRaftIsBringing"), []Edit{
			{"protocol/epochstore/raftstatus.go", " && now-s.newer.since >= timing.AskGap/2 && mayGetMap && !s.isFed()", ""},
		}},
	{"ask-where-heard", "a node keeps asking for the map from a peer that can't hear it",
		story("TestANodeDoesNotAskForTheMapWhereItIsNotHeard"), []Edit{
			{"protocol/epochstore/raftstatus.go", " && !slices.Contains(beat.Unheard, s.host.ID())", ""},
		}},
	{"save-commit", "a voter restarts with an older map than it had, and a rebuild from it would give up the difference",
		story("TestANodeThatRestartsAloneHasTheLastMap"), []Edit{
			{"protocol/epochstore/store.go", "s.log.saveCommit(s.CompactAfter)", ""},
		}},
	{"help-replace-voter", "a voter that stops beside a dead one takes the quorum with it",
		story("TestAStoppingVoterWaitsUntilADeadOneIsReplaced"), []Edit{
			{"protocol/node/leave.go", "n.store.NeededToReplaceVoter() || ", ""},
		}},
	{"help-drop-replica", "a clean restart beside a dead node leaves shards waiting for the dead one",
		story("TestTwoNodesRestartInTurnBesideADeadThird"), []Edit{
			{"protocol/node/leave.go", "&& n.log.SharesEpochWithAbsentNode()", "&& false"},
		}},

	// Replication, repair and checkpoints.
	{"rewind-once", "one lost envelope is sent again for each later one",
		story("TestOneLostEnvelopeIsSentAgainOnce"), []Edit{
			{"protocol/shardlog/commit.go", "ack.Gap && !f.rewound", "ack.Gap"},
		}},
	{"tell-commits", "a watch at a follower gets a quiet shard's last event up to a second late",
		story("TestAWatchAtAFollowerGetsTheLastEventPromptly"), []Edit{
			{"protocol/shardlog/log.go", "l.tellCommits()", ""},
		}},
	{"keep-in-memory", "a watcher that resumes after a moment is served from the disk",
		story("TestAWatcherThatIsAThirdOfASecondBehindIsServedFromMemory"), []Edit{
			{"protocol/shardlog/window.go", "int(timing.KeepInMemory / timing.Sweep)", "int(timing.Sweep / timing.Sweep)"},
		}},
	{"repair-window", "repair has two fetches in flight to each peer, however long the way",
		story("TestRepairOverALongWayHasManyPacksInFlight"), []Edit{
			{"protocol/history/repairpace.go", "min(w.size+1, widestWindow)", "firstWindow"},
		}},
	{"page-ends-above-packs", "one page that reaches into a pack sends all older packs by pages",
		story("TestAPageOfRepairEndsAboveThePacksThatCanBeCopied"), []Edit{
			{"protocol/history/fetch.go", "page = s.endAbovePacks(m, page)", ""},
		}},
	{"lost-piece", "one lost answer sends a whole pack by pages",
		story("TestRepairAsksAgainForALostPiece"), []Edit{
			{"protocol/history/packs.go", "c.lost < mostLostPieces", "false"},
		}},
	{"least-protected-first", "records with one copy left wait for those with two",
		story("TestRepairBeginsWithTheShardsThatHaveOneCopyLeft"), []Edit{
			{"protocol/history/repairplan.go", "r.protection++", ""},
		}},
	{"repair-burst", "repair runs well below its rate",
		story("TestRepairReachesItsRateThoughTicksAreCoarse"), []Edit{
			{"protocol/history/repair.go", "now-timing.RepairBurst", "now"},
		}},
	{"checkpoint-after", "a restart replays a quiet shard's records, however old they are",
		story("TestAQuietShardLeavesNothingToReplay"), []Edit{
			{"protocol/shardlog/checkpoint.go", "now-st.savedAt >= min(", "0 >= min("},
		}},
	{"checkpoint-ratio", "a large state is written out again for every few records",
		story("TestALargeStateIsCheckpointedLessOften"), []Edit{
			{"protocol/shardlog/checkpoint.go", "checkpointRatio*st.savedBytes", "0"},
		}},
	{"paced-checkpoints", "a node encodes every shard's checkpoint in one turn",
		story("TestCheckpointsThatFallDueTogetherAreMadeAFewAtATime"), []Edit{
			{"protocol/shardlog/log.go", "budget > 0 && ", ""},
		}},

	// Leases and watches.
	{"short-ttl-extra", "a 1 s lease expires while its holder looks for a detour to the writer",
		story("TestTheShortestLeaseSurvivesASearchForTheOnlyNodeInReach"), []Edit{
			{"protocol/silence/silence.go", "min(ttl+timing.ShortTTLExtra, timing.ShortTTL)", "0*timing.ShortTTL"},
		}},
	{"probe-gap", "nearly every renewal costs a probe of its own",
		story("TestRenewalsThatComeCloseTogetherShareProbes"), []Edit{
			{"protocol/shardlog/readindex.go", "now < due &&", "false &&"},
		}},
	{"probes-ride", "probes take packets of their own beside those of the records",
		story("TestProbesRideWithRecords"), []Edit{
			{"protocol/shardlog/lanes.go", "if lane.node == node && lane.ackedLastTick", "if false && lane.ackedLastTick"},
		}},
	{"apply-delay", "a follower visits a shard for nearly every record",
		story("TestAFollowerThatNobodyReadsFromAppliesInBulk"), []Edit{
			{"protocol/shardlog/apply.go", "case st.watched ||", "case true ||"},
		}},
	{"lone-reads", "a caller who reads in a loop waits 2 ms for each read",
		story("TestReadsInALoopWaitForNoOthers"), []Edit{
			{"protocol/shardlog/readindex.go", "return p.hurried &&", "return false &&"},
		}},
	{"follower-probe-gap", "idle followers probe in every sweep",
		story("TestAFollowerThatNobodyReadsFromSeldomProbes"), []Edit{
			{"protocol/shardlog/readindex.go", "s.log.sweeps%followerReadIndexSweeps == 0", "true"},
		}},
	{"batch-gap", "a busy watch gets a message for each commit",
		story("TestABusyWatchGetsItsEventsInBatches/fast_commits"), []Edit{
			{"protocol/watch/watches.go", "now-s.sentAt < gap", "false"},
		}},
	{"batch-gap-follows-commits", "a node whose commits are slow sends its watchers as many messages as a fast one",
		story("TestABusyWatchGetsItsEventsInBatches/slow_commits"), []Edit{
			{"protocol/watch/watches.go", "max(commitWait, timing.ShortestBatchGap)", "timing.ShortestBatchGap"},
		}},
	{"catch-up-backs-off", "watchers that are behind are read for at full rate on a node whose turns are late",
		Test{"protocol/flow", "TestTheRateFollowsLateness"}, []Edit{
			{"protocol/flow/leisure.go", "l.extra = l.extra * 3 / 4", ""},
		}},
	{"shared-pages", "each watcher of a herd reads the same records from the disk",
		Test{"protocol/watch", "TestAHerdSharesItsPages"}, []Edit{
			{"protocol/watch/catchup.go", "s.hub.alike[s.filter] > 1", "false"},
		}},
	{"pages-double", "a watcher that is far behind costs a read for every 32 KiB",
		Test{"protocol/watch", "TestAWatcherThatIsFarBehindGetsLargePages"}, []Edit{
			{"protocol/watch/catchup.go", "max(2*s.lastPage, minPageBytes)", "minPageBytes"},
		}},
	{"stalled-watch-rests", "a watcher that has stopped reading wakes its node every millisecond",
		Test{"protocol/watch", "TestAWatcherThatStopsReadingSoonStopsWakingItsNode"}, []Edit{
			{"protocol/watch/catchup.go", "s.passedOver < patience", "true"},
		}},
	{"cursor-slack", "a quiet watch's cursor is trimmed between two progress marks",
		story("TestAQuietWatchResumesJustBeforeItsNextProgressMark"), []Edit{
			{"protocol/shardmap/retention.go", " - timing.CursorSlack", ""},
		}},
}
