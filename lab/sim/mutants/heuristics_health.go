package mutants

// healthHeuristics are those that judge a node, act on the verdict, and place writers by load.
// Each names a story in which some figure of a whole cluster is worse without it.
var healthHeuristics = []Heuristic{
	// Finding a silent node.
	{"stream-gaps", "a failover waits for three heartbeats, though records came every millisecond",
		story("TestAWriterWhoseStreamStopsIsSoonReplaced"), []Edit{
			{"protocol/detector/streams.go", "if d.Streams {", "if false {"},
		}},
	{"gaps-are-learnt", "machines that often pause for a moment keep deposing writers",
		story("TestLongerGapsLengthenTheTimeout"), []Edit{
			{"protocol/health/gaps.go", "g.longest+timing.GapMargin", "0"},
		}},
	{"long-turns-are-no-stalls", "one long turn slows a busy cluster's failovers",
		story("TestBusyNodesWithLongTurnsStillTimeTheirStreams"), []Edit{
			{"protocol/detector/detector.go", "(missed || d.clock >= d.streamUntil)", "(missed || true)"},
		}},
	{"concurring", "a failover waits for the follower that has learnt the longest gap",
		story("TestAFollowerThatWasOnceLateToReadDoesNotSlowAFailover"), []Edit{
			{"protocol/detector/streams.go", "accusers := d.accusers(id)", "accusers := 0"},
		}},
	{"stuck-disks-are-measured", "nodes disagree for ever on an idle disk that was stuck, and trade its shards",
		story("TestIdleDisksThatWereStuckTogetherAreMeasuredAgain"), []Edit{
			{"protocol/detector/detector.go", "d.load.Syncing() > timing.UselessSync/2", "false"},
		}},
	{"no-seal-alone", "a writer that stalls beside a silent follower loses its shard after it is back",
		story("TestAWriterThatStallsWhileAFollowerIsSilentKeepsItsEpoch"), []Edit{
			{"protocol/placement/review.go", "if c.isAlone(s) {", "if false {"},
		}},
	{"keepalives-outlast-turns", "one long turn deposes a writer",
		story("TestALongTurnIsNoFailureUnlessItNeverEnds"), []Edit{
			{"protocol/peer/keepalive.go", "now+timing.KeepaliveFor", "now+timing.Suspicion"},
		}},
	{"shared-patience-ends", "one stall slows a busy cluster's failovers for twenty minutes",
		story("TestOneStallDoesNotSlowABusyClustersFailoversForLong"), []Edit{
			{"protocol/detector/detector.go", "timing.SharedStallMemory", "timing.StallMemory"},
		}},
	{"worst-jitter", "a hiccup deposes a writer in a cluster that has just been late",
		story("TestOneLateNodeMakesTheClusterPatientForAWhile"), []Edit{
			{"protocol/health/timeout.go", "ofWorstJitter  = 2", "ofWorstJitter  = 0"},
		}},
	{"median-jitter", "overload sets off failovers, which add to it",
		story("TestNodesThatAllStallInTurnAreWaitedFor"), []Edit{
			{"protocol/health/timeout.go", "ofMedianJitter = 4", "ofMedianJitter = 0"},
		}},
	{"cap-on-one-delay", "after one outage, a failover is slow for many seconds",
		story("TestOneLongOutageDoesNotSlowTheNextFailover"), []Edit{
			{"protocol/detector/detector.go", "Note(min(late, d.timeout))", "Note(late)"},
		}},
	{"starting-jitter", "nodes that have just started depose a writer for its first hiccup",
		story("TestNodesThatHaveJustStartedArePatient"), []Edit{
			{"protocol/detector/detector.go", "d.state(h.ID()).jitter.Note(d.timeout / 2)", ""},
		}},
	{"patience", "a node that stalls now and then is deposed each time",
		story("TestFalseAlarmsLengthenThatNodesTimeoutOnly"), []Edit{
			{"protocol/detector/detector.go", "allowed = max(allowed, s.patience.WithRoom())", ""},
		}},
	{"second-stall", "one harmless stall slows that node's real failover for minutes",
		story("TestFalseAlarmsLengthenThatNodesTimeoutOnly"), []Edit{
			{"protocol/health/timeout.go", "if !p.recurs {", "if false {"},
		}},
	{"patience-fades", "one stall slows that node's failover for good",
		story("TestAStallIsForgottenInTime"), []Edit{
			{"protocol/detector/detector.go", "s.patience.Fade(step)", ""},
		}},
	{"outages-teach-nothing", "one outage slows that node's failover for an hour",
		story("TestAnOutageDoesNotLengthenThatNodesTimeout"), []Edit{
			{"protocol/health/timeout.go", " && silence <= longestStall*least", ""},
		}},
	{"pauses-count-little", "nodes that wake from one pause depose the last to wake",
		story("TestNodesThatWakeFromOnePauseDoNotAccuseTheLast"), []Edit{
			{"protocol/detector/detector.go", "step := min(elapsed, timing.LongestTick)", "step := elapsed"},
		}},
	{"far-nodes", "every node of a large cluster sends heartbeats to every other at the full rate",
		story("TestFarNodesSeldomSpeak"), []Edit{
			{"protocol/detector/detector.go", "s.far = !d.needs(member)", "s.far = false"},
		}},
	{"any-envelope-is-life", "one held-up heartbeat connection deposes a writer whose records still come",
		story("TestAWriterWhoseHeartbeatsAreHeldUpIsAliveWhileItsRecordsCome"), []Edit{
			{"protocol/detector/heartbeats.go", "if !s.suspected {", "if !s.suspected && e.Heartbeat != nil {"},
		}},
	{"heartbeat-lane-bound", "a writer whose control lane is dead is never replaced",
		story("TestAWriterWhoseControlLaneIsDeadIsReplaced"), []Edit{
			{"protocol/detector/detector.go", " || d.clock-s.beatAt > allowed+timing.SilentLane", ""},
		}},
	{"margin-for-general-delay", "packet loss everywhere is blamed on one node after another",
		story("TestLightPacketLossEverywhereMovesNothingOnceItIsKnown"), []Edit{
			{"protocol/detector/pings.go", "min(general, inNetwork)", "min(0*general, inNetwork)"},
		}},
	{"keep-for-follower", "packet loss leaves followers behind, which costs an epoch each time",
		story("TestPacketLossEverywhereMovesNothingOnceItIsKnown"), []Edit{
			{"protocol/shardlog/window.go", "&& s.keepForFollower()", "&& false"},
		}},
	{"give-way-for", "two full disks leave the epoch store without a leader",
		story("TestVotersThatGiveWayStandIfNobodyElseCanWin"), []Edit{
			{"protocol/epochstore/campaign.go", " && now-s.leaderlessAt < timing.GiveWayFor", ""},
		}},
	{"abandoned-election", "a voter waits for a candidate that has given way",
		story("TestAnElectionIsNotLeftToAVoterThatGivesWay"), []Edit{
			{"protocol/epochstore/campaign.go", "if abandoned &&", "if abandoned && false &&"},
		}},
	{"won-election", "two voters that give way depose each other, and the third never stands",
		story("TestAVoterStandsBetweenTwoThatWinAndGiveWay"), []Edit{
			{"protocol/epochstore/campaign.go", "s.raft.BasicStatus().Lead != raft.None", "false"},
		}},
	{"deaf-doubts-itself", "a node whose reading stalls for a moment accuses all the others, and is deposed",
		story("TestAWriterThatHearsNobodyForAMomentKeepsItsShard"), []Edit{
			{"protocol/detector/detector.go", "if d.deaf() {", "if false {"},
		}},
	{"two-others-suspect", "a failover waits for the longest timeout among the followers",
		story("TestAPatientFollowerTakesTheWordOfTwoOthers"), []Edit{
			{"protocol/detector/detector.go", "d.accusers(id) >= 2", "false"},
		}},

	// Finding a slow node.
	{"lag-median", "a node is blamed though most are as slow",
		story("TestWhenMostNodesAreFarNoneIsBlamed"), []Edit{
			{"protocol/health/lag.go", "others[len(others)/2]", "others[0]"},
		}},
	{"lag-mean", "general packet loss gets one node after another blamed",
		story("TestARunOfStallsIsNotBlamedWhereAllNodesStall"), []Edit{
			{"protocol/health/lag.go", "max(other.delay, other.mean)", "other.delay"},
		}},
	{"lag-margin", "a node is relieved for a few milliseconds",
		story("TestANodeThatIsAFewMillisecondsAwayKeepsItsWork"), []Edit{
			{"protocol/health/lag.go", "]+l.margin", "]"},
		}},
	{"lag-debt", "a node that runs for a fifth of the time is never found slow",
		story("TestANodeThatRunsForAFifthOfTheTimeIsRelieved"), []Edit{
			{"protocol/health/lag.go", "max(l.debt-step/promptPerLate, 0)", "0"},
		}},
	{"lag-patience", "one hiccup makes a node slow",
		story("TestANodeThatIsLateForAMomentKeepsItsWork"), []Edit{
			{"protocol/health/lag.go", "min(l.debt+step, timing.SlowAfter)", "timing.SlowAfter"},
		}},
	{"most-witnesses", "two slow links cost a healthy node its work",
		story("TestANodeThatOnlyAFewPartnersFindSlowKeepsItsWork"), []Edit{
			{"protocol/health/health.go", "return 2*accusers > v.Count(", "return 0 <= v.Count("},
		}},
	{"test-syncs", "when all disks are slow, the busy ones are blamed",
		story("TestTheOnlyBusyDisksAreNotBlamedWhenAllAreSlow"), []Edit{
			{"protocol/detector/detector.go", "d.testDisk(now)", ""},
		}},
	{"cap-on-one-sync", "one hiccup of a disk costs its node the lead",
		story("TestOneHiccupOfADiskCostsNoVote"), []Edit{
			{"protocol/health/load.go", "min(took, 2*l.syncing+timing.SlowDiskMargin)", "took"},
		}},
	{"stuck-syncs-count", "a disk whose syncs take seconds passes for fast once it is idle, and gets shards again and again",
		story("TestADiskWhoseSyncsTakeSecondsStaysOutOfEveryShard"), []Edit{
			{"protocol/detector/detector.go", "if d.own.Health.Stuck {", "if false {"},
		}},
	{"overlapping-syncs", "one hiccup of a busy disk counts as many slow syncs, and costs its node the lead",
		story("TestOneHiccupOfADiskCostsNoVote"), []Edit{
			{"protocol/detector/detector.go", "if began >= d.syncedAt {", "if true {"},
		}},
	{"limits-have-hysteresis", "a disk that is barely slow is named and cleared many times a minute",
		story("TestADiskThatIsBarelySlowIsNamedOnce"), []Edit{
			{"protocol/health/load.go", " || (wasOver && wait > limit/2)", ""},
		}},
	{"cap-on-one-pause", "one pause is reported as overload",
		story("TestOnePauseOfAllNodesIsNotOverload"), []Edit{
			{"protocol/health/load.go", "min(queueing, 2*timing.OverloadWait)", "queueing"},
		}},

	// Sparing a cluster that has little room.
	{"budget", "so many nodes are relieved that the rest can't carry the work",
		story("TestOnlyTheSlowestOfTwoVerySlowNodesIsRelieved"), []Edit{
			{"protocol/health/health.go", "idle > v.Budget() &&", "false &&"},
		}},
	{"slow-keeps-its-place", "two nodes that are about as slow take turns at losing their shards",
		story("TestTwoSlowNodesOfABusyClusterDoNotTakeTurns"), []Edit{
			{"protocol/health/health.go", "2 * delay", "delay"},
		}},
	{"room", "a busy cluster idles a slow node, and the others fall behind",
		story("TestABusyClusterDoesNotIdleASlowNode"), []Edit{
			{"protocol/health/health.go", "else if v.HasRoom()", "else"},
		}},
	{"one-busy-leaves-no-room", "a slow node's shards go to one that has no CPU to spare",
		story("TestASlowNodeIsNotIdledAtTheCostOfABusyOne"), []Edit{
			{"protocol/health/view.go", "!someBusy &&", "(true || someBusy) &&"},
		}},
	{"shared-patience", "a busy cluster moves shards for each node's first stall",
		story("TestOneNodesStallMakesABusyClusterPatientWithAll"), []Edit{
			{"protocol/detector/detector.go", "allowed = patience", ""},
		}},
	{"beyond-stalls", "a busy cluster waits out most of a stall, and then fails over as well",
		story("TestABusyClusterOutlastsAStallThatIsLongerThanTheLast"), []Edit{
			{"protocol/health/timeout.go", "max(p.longest, p.waking) > withMargin(2*least)", "false"},
		}},
	{"late-replacement", "a busy cluster catches up stand-ins just when it lacks a node",
		story("TestABusyClusterWaitsLongerForAFrozenFollower"), []Edit{
			{"protocol/placement/replicas.go", "return notYet", "return fit"},
		}},
	{"slow-disks-need-room", "a busy cluster catches up stand-ins for two slow disks, and appends wait no less",
		story("TestABusyClusterKeepsItsCopiesOnTwoSlowDisks"), []Edit{
			{"protocol/placement/replicas.go", "!s.has(m) || c.HasRoom()", "true"},
		}},
	{"ration-appends", "clients fill a node's link, and next to nothing is committed",
		story("TestThreeTimesWhatTheLinksCarryKeepsThemFull"), []Edit{
			{"protocol/flow/gate.go", "g.lateFor >= timing.RationAfter", "false"},
		}},
	{"background-yields", "a node that returns fills its link with repair, and appends wait",
		story("TestAFreezeOnBusyLinksIsSoonForgotten"), []Edit{
			{"protocol/flow/spare.go", "case s.standingFor >= timing.StandingQueue &&", "case false &&"},
		}},
	{"bulk-holds-delay", "a backfill takes all that appends leave of a link, and their bursts queue behind it",
		Test{"protocol/flow", "TestTheFlowsLeaveRoomForBursts"}, []Edit{
			{"protocol/flow/spare.go", "switch fault := s.fault(); {", "switch fault := -1.0; {"},
		}},
	{"bulk-accepts-jitter", "jitter is taken for a queue, and repair and backups crawl",
		Test{"protocol/flow", "TestJitterIsNoQueue"}, []Edit{
			{"protocol/flow/spare.go", "case s.futileFor >= timing.FutileYielding:", "case false:"},
		}},
	{"bulk-confirms-alarms", "one stall of a noisy machine holds repair and readers at their floor for a minute",
		Test{"protocol/flow", "TestANoisyMachineDoesNotHoldTheFlowsDown"}, []Edit{
			{"protocol/flow/spare.go", "s.caution = timing.FirstBulkCaution", "s.caution = timing.LongestBulkCaution"},
		}},
	{"end-without-writer", "a recovery waits for records that a writer with a wrong MTU can't send",
		story("TestAWrongMTUCostsUnderASecondOnce"), []Edit{
			{"protocol/shardlog/end.go", "if writer == s.log.ID() ||", "if true ||"},
		}},
	{"count-lost-packets", "a node that loses packets keeps its shards",
		story("TestANodeThatLosesPacketsIsRelieved"), []Edit{
			{"protocol/detector/pings.go", "case w.loss.Lossy():", "case false:"},
		}},
	{"forget-lost-packets", "a node counts as slow for half a minute after it has stopped losing packets",
		story("TestShardsGoHomeSoonAfterTheirNodeStopsLosingPackets"), []Edit{
			{"protocol/health/loss.go", " && (l.losingFor > 0 || l.losingBack)", ""},
		}},
	{"busy-repair", "repair takes the CPU that appends need",
		story("TestRepairLeavesABusyClusterItsCPU"), []Edit{
			{"protocol/history/repairpace.go", "8 << 20, 8", "8 << 20, 1"},
		}},
	{"need-ends-probation", "a node serves out its probation while another is dead",
		story("TestAProbationEndsWhenAnotherNodeFails"), []Edit{
			{"protocol/placement/backoff.go", " && needier < c.Budget():", " && needier < 99:"},
		}},
	{"busy-ends-probation", "a busy cluster does without a node that is well again",
		story("TestABusyClusterSoonGivesWorkBack"), []Edit{
			{"protocol/placement/backoff.go", "case !c.NeedsHelp() && ", "case "},
		}},
	{"swamped-writer-hands-back", "one node is swamped with the shards of another that is well again, and idle",
		story("TestOneSwampedNodeSoonGivesWorkBack"), []Edit{
			{"protocol/health/view.go", "match(v.Member(v.Self)) || ", ""},
		}},
	{"shortest-probation", "a flapping node gets its shards back every time, while the cluster needs it",
		story("TestAFlappingNodeComesToRestBesideAnotherFault"), []Edit{
			{"protocol/placement/backoff.go", "max(s.Backoff.doubled(timing.ShortestProbation)-heardWellFor, 0)", "0"},
		}},
	{"needed-slow-node-waits-least", "a shard that slows its writer takes longer to come to rest",
		story("TestAShardThatSlowsItsWriterComesToRest/three_nodes"), []Edit{
			{"protocol/placement/backoff.go", "case s.Backoff.struckFor == shardmap.WriterSlow:", "case false:"},
		}},
	{"busy-hands-back", "a busy cluster waits for clients to connect to a node that they never left",
		story("TestABusyClusterSoonGivesWorkBack"), []Edit{
			{"protocol/placement/review.go", "!c.NeedsHelp() || ", "true || "},
		}},

	// Giving work back.
	{"probation-doubles", "a flapping node gets its shards back every time",
		story("TestAFlappingNodeSoonGetsNoMoreWork/five_nodes"), []Edit{
			{"protocol/placement/backoff.go", " << max(b.strikes-1, 0)", ""},
		}},
	{"planned-stops-count-half", "a few restarts keep a node without its shards for half a minute",
		story("TestANodeThatIsRestartedAFewTimesSoonHasItsShardsBack"), []Edit{
			{"protocol/placement/backoff.go", "planned && !b.excused", "planned && false"},
		}},
	{"forgiveness", "rare faults add up to the longest probation",
		story("TestRareFaultsDoNotAddUpToALongProbation"), []Edit{
			{"protocol/placement/backoff.go", "b.strikes-forgiven", "b.strikes-0*forgiven"},
		}},
	{"home-needs-room", "a node that is short of CPU gets its shards back when another dies",
		story("TestANodeThatIsShortOfCPUGetsNoWritersWhenAnotherDies"), []Edit{
			{"protocol/placement/review.go", "m.Fault != health.Slow || !m.Said.Busy", "true"},
		}},
	{"reseat-gap", "a follower that can't keep up costs an epoch every few seconds",
		story("TestAFollowerThatCannotKeepUpCostsFewEpochs"), []Edit{
			{"protocol/placement/review.go", "s.Age >= timing.ReseatGap", "true"},
		}},
	{"behind-twice", "a follower that can't keep up keeps its place, though others could take it",
		story("TestAFollowerThatFallsBehindTwiceIsReplaced"), []Edit{
			{"protocol/placement/replicas.go", "!fellBehindAgain &&", "(true || fellBehindAgain) &&"},
		}},
	{"reseat-is-a-return", "a follower that can't keep up earns its shard no longer probation",
		story("TestAFollowerThatFallsBehindTwiceIsReplaced"), []Edit{
			{"protocol/placement/backoff.go", "reason != shardmap.FollowerLeftBehind", "true"},
		}},
	{"slow-moves-back-off", "a shard that slows its writer is passed round for ever",
		story("TestAShardThatSlowsItsWriterComesToRest"), []Edit{
			{"protocol/placement/review.go", " && s.Backoff.mayLeaveSlowWriter(c.Now)", ""},
		}},

	// Acting on a verdict.
	{"limping-leader-gives-way", "a limping node goes on leading the epoch store, and voting",
		story("TestALimpingNodeLosesOnlyWhatItMust/slow_disk"), []Edit{
			{"protocol/epochstore/lead.go", "m.Reachable && (m.Relieved || m.Fault == health.SlowDisk)", "false"},
		}},
	{"limping-voter-replaced", "every close would wait for a limping voter if a second one failed",
		story("TestALimpingNodeLosesOnlyWhatItMust/slow_disk"), []Edit{
			{"protocol/epochstore/members.go", "return limping &&", "return false && limping &&"},
		}},
	{"prompt-voter-first", "a dead voter's vote goes to a slow disk",
		story("TestAVoteDoesNotGoToASlowDisk"), []Edit{
			{"protocol/epochstore/members.go", "cmp.Or(m.NextVoter(s.couldVotePromptly), m.NextVoter(s.couldVote))", "m.NextVoter(s.couldVote)"},
		}},
	{"no-slow-for-slow", "a vote is passed between two slow disks for ever",
		story("TestAVoteIsNotPassedBetweenTwoSlowDisks"), []Edit{
			{"protocol/epochstore/members.go", "vacant || unfit > slow", "vacant || unfit >= slow"},
		}},
	{"slow-zone-keeps-vote", "a distant zone loses its vote, so the loss of another zone stops the epoch store",
		story("TestADistantZoneOfOneNodeKeepsItsVote"), []Edit{
			{"protocol/epochstore/members.go", " && !s.keepsVoteForZone(voter)", ""},
		}},
	{"slow-zone-keeps-copies", "a distant zone loses its copies, so the loss of another zone stops shards",
		story("TestADistantZoneKeepsItsCopiesAndItsVote"), []Edit{
			{"protocol/placement/replicas.go", "prefer(a.addsZone, b.addsZone),", "prefer(!a.IsSlow(), !b.IsSlow()), prefer(a.addsZone, b.addsZone),"},
			{"protocol/placement/replicas.go", "home.secondSlow ||", "home.secondSlow || home.IsSlow() ||"},
		}},
	{"slow-writer-last", "a dead node's shards go to one that is short of CPU",
		story("TestANodeThatIsShortOfCPUGetsNoWritersWhenAnotherDies"), []Edit{
			{"protocol/placement/replicas.go", "prefer(a.Fault != health.Slow, b.Fault != health.Slow),", ""},
		}},
	{"two-slow-disks", "a shard with two slow disks waits for one of them at every commit",
		story("TestNoShardKeepsTwoSlowDisks"), []Edit{
			{"protocol/placement/replicas.go", "prefer(!a.secondSlow, !b.secondSlow),", ""},
		}},
	{"callers-sent-away", "callers go on passing their requests through a slow node",
		story("TestASlowNodeSendsItsCallersElsewhere"), []Edit{
			{"protocol/node/reach.go", "slow := view.Member(view.Self).IsRelievedAs(health.Slow)", "slow := false"},
		}},
	{"overdue-heartbeats", "a node that is cut off keeps its callers for as long as the timeout has grown",
		story("TestANodeThatIsCutOffSoonSendsItsCallersElsewhere"), []Edit{
			{"protocol/health/view.go", "return m.Reachable && !m.Overdue", "return m.Reachable"},
		}},
	{"press-new-leader", "a close that died with the leader waits for a timer",
		story("TestACloseThatDiedWithTheLeaderIsProposedToTheNextAtOnce"), []Edit{
			{"protocol/shardlog/recover.go", "newLeader := leader != l.leader && leader != 0", "newLeader := false"},
		}},
	{"seals-behind-records", "a handover's seal overtakes records, which the followers must then fetch",
		story("TestFollowersNeedFetchNothingAtAHandover"), []Edit{
			{"protocol/shardlog/seal.go", "lane = peer.Replication", ""},
		}},
	{"limping-source-last", "repair and catching up wait for a slow disk, though others have the records",
		story("TestAStandInDoesNotWaitForALimpingSource"), []Edit{
			{"protocol/history/fetch.go", ".Fault != health.None", ".Fault != health.None && false"},
		}},

	// Placing writers by load.
	{"balance-hysteresis", "noise in the measurements keeps moving writers",
		story("TestNoiseInAnEvenLoadMovesFewWriters"), []Edit{
			{"protocol/placement/balance.go", "uneven = 0.10", "uneven = even"},
		}},
	{"idle-load", "a quiet cluster moves writers for a few requests",
		story("TestAFewRequestsMoveNoWriter"), []Edit{
			{"protocol/placement/balance.go", "idleLoad = 20", "idleLoad = 0.001"},
		}},
	{"load-window-doubles", "writers chase a load that keeps shifting",
		story("TestWritersDoNotChaseALoadThatKeepsShifting"), []Edit{
			{"protocol/placement/balance.go", "b.doublings++", ""},
		}},
	{"no-balancing-in-overload", "writers are moved when no node has room for them",
		story("TestAnOverloadedClusterIsNotBalanced"), []Edit{
			{"protocol/placement/balance.go", " || overloaded", ""},
		}},
}
