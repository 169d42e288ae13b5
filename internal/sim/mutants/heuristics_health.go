package mutants

func healthTest(run string) Test    { return Test{"protocol/health", run} }
func placementTest(run string) Test { return Test{"protocol/placement", run} }

// healthHeuristics are those that judge a node, and that place writers by load.
var healthHeuristics = []Heuristic{
	// Finding a silent node.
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
	{"any-envelope-is-life", "one held-up heartbeat connection deposes a writer whose records still come",
		story("TestAWriterWhoseHeartbeatsAreHeldUpIsAliveWhileItsRecordsCome"), []Edit{
			{"protocol/detector/heartbeats.go", "if !s.suspected {", "if !s.suspected && e.Heartbeat != nil {"},
		}},
	{"heartbeat-lane-bound", "a writer whose control lane is dead is never replaced",
		story("TestAWriterWhoseControlLaneIsDeadIsReplaced"), []Edit{
			{"protocol/detector/detector.go", " || d.clock-s.beatAt > allowed+timing.SilentLane", ""},
		}},
	{"margin-for-general-delay", "packet loss everywhere is blamed on one node after another",
		story("TestPacketLossEverywhereMovesNothingOnceItIsKnown"), []Edit{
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
			{"protocol/epochstore/campaign.go", "if abandoned ||", "if abandoned && false ||"},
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
	{"lag-median", "healthy nodes are the measure even when most are slow",
		healthTest("TestWhoIsSlow"), []Edit{
			{"protocol/health/lag.go", "others[len(others)/2]", "others[0]"},
		}},
	{"lag-mean", "general packet loss gets one node after another blamed",
		healthTest("TestWhoIsSlow"), []Edit{
			{"protocol/health/lag.go", "max(other.delay, other.mean)", "other.delay"},
		}},
	{"lag-margin", "a node is relieved for a few milliseconds",
		healthTest("TestWhoIsSlow"), []Edit{
			{"protocol/health/lag.go", "]+l.margin", "]"},
		}},
	{"lag-debt", "a node that runs for a tenth of each period is never found slow",
		healthTest("TestWhoIsSlow"), []Edit{
			{"protocol/health/lag.go", "max(l.debt-step/promptPerLate, 0)", "0"},
		}},
	{"lag-patience", "one hiccup makes a node slow",
		healthTest("TestWhoIsSlow"), []Edit{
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

	// Giving work back.
	{"probation-doubles", "a flapping node gets its shards back every time",
		story("TestAFlappingNodeSoonGetsNoMoreWork/five_nodes"), []Edit{
			{"protocol/placement/backoff.go", " << max(b.strikes-1, 0)", ""},
		}},
	{"budget", "so many nodes are relieved that the rest can't carry the work",
		story("TestOnlyTheSlowestOfTwoSlowNodesIsRelieved"), []Edit{
			{"protocol/health/health.go", "max(v.Budget()-out, 0)", "len(v.Members)+0*out"},
		}},
	{"slow-moves-back-off", "a shard that slows its writer is passed round for ever",
		story("TestAShardThatSlowsItsWriterComesToRest"), []Edit{
			{"protocol/placement/review.go", " && s.Backoff.over(c.Now)", ""},
		}},

	// Acting on a verdict.
	{"limping-leader-gives-way", "a limping node goes on leading the epoch store, and voting",
		story("TestALimpingNodeLosesOnlyWhatItMust/slow_disk"), []Edit{
			{"protocol/epochstore/lead.go", "(m.Reachable && (m.Relieved || isSlowToSync(m))) || ", ""},
		}},
	{"stopping-leader-gives-way", "the election comes only after the leader has gone",
		story("TestAStoppingLeaderGivesWayBeforeItsShardsMove"), []Edit{
			{"protocol/epochstore/lead.go", " || m.Said.Leaving", ""},
		}},
	{"limping-voter-replaced", "every close would wait for a limping voter if a second one failed",
		story("TestALimpingNodeLosesOnlyWhatItMust/slow_disk"), []Edit{
			{"protocol/epochstore/members.go", "return limping &&", "return false && limping &&"},
		}},
	{"slow-zone-keeps-vote", "a distant zone loses its vote, so the loss of another zone stops the epoch store",
		story("TestADistantZoneKeepsItsCopiesAndItsVote"), []Edit{
			{"protocol/epochstore/members.go", " && !s.keepsVoteForZone(voter)", ""},
		}},
	{"slow-zone-keeps-copies", "a distant zone loses its copies, so the loss of another zone stops shards",
		story("TestADistantZoneKeepsItsCopiesAndItsVote"), []Edit{
			{"protocol/placement/replicas.go", "prefer(a.addsZone, b.addsZone),", "prefer(!a.IsSlow(), !b.IsSlow()), prefer(a.addsZone, b.addsZone),"},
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
			{"protocol/shardlog/fetch.go", ".Fault != health.None", ".Fault != health.None && false"},
		}},

	// Placing writers by load.
	{"balance-hysteresis", "noise in the measurements keeps moving writers",
		placementTest("TestBalanceEvensTheLoadAndThenLeavesItAlone"), []Edit{
			{"protocol/placement/balance.go", "uneven = 0.10", "uneven = even"},
		}},
	{"idle-load", "a quiet cluster moves writers for a few requests",
		placementTest("TestALightLoadMovesNothing"), []Edit{
			{"protocol/placement/balance.go", "idleLoad = 20", "idleLoad = 0.001"},
		}},
	{"load-window-doubles", "writers chase a load that keeps shifting",
		placementTest("TestWhenTheBalancerMovesWriters"), []Edit{
			{"protocol/placement/balance.go", "b.doublings++", ""},
		}},
	{"no-balancing-in-overload", "writers are moved when no node has room for them",
		story("TestAnOverloadedClusterIsNotBalanced"), []Edit{
			{"protocol/placement/balance.go", " || overloaded", ""},
		}},
}
