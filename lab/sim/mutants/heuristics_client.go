package mutants

func sessionTest(run string) Test { return Test{"clientcore", run} }

// clientHeuristics are those of package clientcore.
var clientHeuristics = []Heuristic{
	{"widen-when-refused", "work that a cut-off node keeps turning away never finds the new writer",
		sessionTest("TestStuckWorkLooksBeyondTheNodesThatItHearsFrom"), []Edit{
			{"clientcore/attempt.go", "s.widen()", ""},
		}},
	{"widen-when-silent", "work for a silent writer waits for routes from nodes that are cut off with it",
		sessionTest("TestStuckWorkLooksBeyondTheNodesThatItHearsFrom"), []Edit{
			{"clientcore/link.go", "s.widen()", ""},
		}},
	{"blame-a-link", "every holder keeps two connections waiting at a frozen node",
		sessionTest("TestALinkThatAloneIsSilentGetsNoRival"), []Edit{
			{"clientcore/rival.go", "quick := blameAfterRoundTrips", "quick := false && blameAfterRoundTrips"},
		}},
	{"few-kept-dials", "a holder that is cut off from a large cluster keeps dialling every node at once",
		sessionTest("TestAnOutageKeepsFewConnectionsWaiting"), []Edit{
			{"clientcore/rival.go", "s.keptDials() < maxKeptDials", "true"},
		}},
	{"dial-followers", "every client connects to a returning node at the moment of the handover",
		sessionTest("TestANodeThatIsBackAsAFollowerIsDialledBeforeItWrites"), []Edit{
			{"clientcore/routes.go", "if n.wanted && !slices.Contains(known, n) {", "if false && !slices.Contains(known, n) {"},
		}},
	{"hedges", "a failover's backlog crosses the network only after each client has heard of it",
		story("TestWritesRenewalsAndLookupsWaitAtTheSuccessor"), []Edit{
			{"clientcore/routes.go", "route.Successor != 0 {", "false {"},
		}},
	{"adopt-hedges", "a new writer is sent again what it already has",
		sessionTest("TestAHedgeIsNotSentAgainWhenItsNodeTakesOver"), []Edit{
			{"clientcore/write.go", "if w.adoptHedge(l) {", "if false {"},
		}},
	{"ignore-refused-hedges", "each hedge that is turned away has its write sent a third time",
		sessionTest("TestARefusedHedgeCausesNothing"), []Edit{
			{"clientcore/stray.go", "st.hedge && numbered(r.Code)", "st.hedge"},
		}},
	{"ask-before-hedges", "a cluster that is short of CPU is sent hedges because it answers late",
		sessionTest("TestABusyClusterIsSentNoHedgeUntilItHasRoomAgain"), []Edit{
			{"clientcore/hedge.go", "welcome := now < b.welcomeUntil", "welcome := true"},
		}},
	{"slot-patience", "streams move between members whose handlers are quick, at a commit and a read each",
		story("TestStreamsStayWithMembersThatAreFullOnlyForMoments"), []Edit{
			{"protocol/timing/groups.go", "SlotPatience = 20 * time.Millisecond", "SlotPatience = time.Microsecond"},
		}},
	{"quick-handlers", "a backlog behind quick handlers is moved stream by stream, which costs more than to handle it",
		story("TestABacklogBehindQuickHandlersStaysWhereItIs"), []Edit{
			{"clientcore/slots.go", "quickTurns = 8", "quickTurns = 8 << 20"},
		}},
	{"twin-links", "a client behind a load balancer waits for seconds when its node freezes",
		story("TestClientsBehindABalancerRideThroughTheLossOfAnyNode"), []Edit{
			{"clientcore/twin.go", "if !s.isBehindOneAddress() {", "if true {"},
		}},
	{"leave-slow-relay", "a slow node delays its relayed clients' work for every shard",
		story("TestASlowNodeLosesItsRelayedClientsWithItsShards"), []Edit{
			{"clientcore/routes.go", "s.leaveRelievedTwin()", ""},
		}},
	{"leave-failed-relay", "a patient client stays with a dead relay long after its shards have moved",
		story("TestARelayedClientWaitsLittleLongerForASilentNodeThanADirectOne"), []Edit{
			{"clientcore/routes.go", "s.leaveRelievedTwin()", ""},
		}},
	{"stay-with-late-relay", "while packets or CPU are scarce, clients go from relay to relay with all their watches and writes",
		story("TestScarcePacketsMakeARelaysBatchesGrow"), []Edit{
			{"clientcore/twin.go", "if l.gate.spacing > 0 || now < s.twins.staysUntil {", "if false {"},
		}},
	{"one-relay", "a client's work goes by both twins, in more packets, and the loss of either holds it up",
		story("TestARelayedClientSendsAllItsWorkByOneNode"), []Edit{
			{"clientcore/detour.go", "main.healthy() && !n.scoutsWidely", "false"},
		}},
	{"hedge-budget", "a cluster that answers late is sent every write twice",
		sessionTest("TestHedgesAreASmallPartOfTheWritesHoweverOftenTheWriterIsSilent"), []Edit{
			{"clientcore/hedge.go", "b.left -= cost", ""},
		}},
	{"learn-patience", "a client that is far away hedges until its budget is gone",
		sessionTest("TestAFarClientLearnsNotToHedge"), []Edit{
			{"clientcore/silence.go", "v.patience+v.patience/patienceGrowth", "v.patience"},
		}},
	{"needless-hedges", "a write that was hedged in vain can't be called refused for half a second",
		story("TestAHedgeIsSoonRefusedWhileTheWriterIsAlive"), []Edit{
			{"protocol/shard/parking.go", "writer.HeardAt > p.arrived+stay", "stay < 0"},
		}},
	{"hedges-stay", "a write that was already late when its writer failed waits for the new route",
		story("TestAHedgeThatCameJustBeforeTheWriterFailedIsServed"), []Edit{
			{"protocol/shard/parking.go", "api.Code_RETRY, timing.HedgeStay", "api.Code_RETRY, 0*timing.HedgeStay"},
		}},
	{"routes-after-hedges", "a client whose hedge was served goes on sending to the old writer",
		story("TestRoutesFollowTheAnswerToAHedge"), []Edit{
			{"protocol/shard/parking.go", "session.NoteServedHedge()", ""},
		}},
	{"quiet-watches", "after a failover a delivery waits for a read for each watch that has missed nothing",
		story("TestAFailoversWatchersAreSoonCurrent"), []Edit{
			{"protocol/watch/quiet.go", "return isByName(filter) &&", "return false && isByName(filter) &&"},
			{"protocol/watch/tags.go", "case isByName(filter):", "case false:"},
		}},
	{"skip-events", "after a failover a watch by prefix reads all the events since its last mark",
		story("TestAPrefixWatchResumesAtTheChangeThatItMissed"), []Edit{
			{"protocol/watch/tags.go", "case filter.Class == record.Prefix:", "case false:"},
		}},
	{"skip-other-names", "after a failover a watch that has missed one event reads all the others since its last mark",
		story("TestAWatchResumesAtTheEventThatItMissed"), []Edit{
			{"protocol/watch/tags.go", "case isByName(filter):", "case false:"},
		}},
	{"standbys", "each watch of a failed writer costs a request and an answer, while its appends wait",
		story("TestAWatchGoesOnAtTheSuccessor"), []Edit{
			{"protocol/session/routes.go", "m.ClusterVersion() >= api.ClusterVersion4", "false"},
		}},
	{"free-pages", "after a failover the watchers of a busy stream wait for the budget of bulk flows",
		story("TestTheWatchersOfABusyStreamAreSoonCurrentAtTheSuccessor"), []Edit{
			{"protocol/watch/standby.go", "takeoverPages = 3", "takeoverPages = 0"},
		}},
	{"first-marks", "a quiet watch that its standby doesn't serve finds that out after two seconds",
		story("TestAWatchThatHasMissedMoreThanItsStandbySendsSubscribesAgain/quiet"), []Edit{
			{"protocol/session/standby.go", "b.started.Mark()", ""},
		}},
	{"alarm", "each client waits out its patience and an inquiry, though the nodes have missed the writer",
		story("TestAnAppendAfterTheNodesHaveMissedItsWriterIsHedgedAtOnce"), []Edit{
			{"protocol/session/alarm.go", "set.raiseAlarm(now)", ""},
		}},
	{"hedge-parts", "a watch by prefix waits for the new routes, and then for its turn to move",
		story("TestAWatchByPrefixWaitsAtTheSuccessor"), []Edit{
			{"clientcore/hedge.go", "t.hedge()", ""},
		}},
	{"shun-failed", "a crowded watch goes to the node that has just failed, and waits there for 700 ms",
		sessionTest("TestACrowdedWatchAvoidsTheWriterThatHasJustFailed"), []Edit{
			{"clientcore/routes.go", "if n.isShunned() {", "if false {"},
		}},
	{"rank-informants", "every node tells every client of a failover",
		story("TestEachClientHearsOfAFailoverFromOneNode"), []Edit{
			{"clientcore/informants.go", "n.lot < l.node.lot", "false"},
		}},
	{"push-only-writers", "a push also has the shards in which only a follower has changed",
		story("TestAPushHasNoShardWhoseWriterStays"), []Edit{
			{"protocol/session/routes.go", "changedAt = r.writersAt", ""},
		}},
	{"second-informant", "a client that can't hear its first informant waits for a progress mark",
		story("TestAClientsSecondInformantTellsItIfTheFirstCannot"), []Edit{
			{"protocol/session/push.go", "s.rank() <= rank", "s.rank() == 0"},
		}},
	{"push-pace", "a node tells all its clients of a failover in one turn, while appends wait",
		story("TestRoutesArePushedAtAPace"), []Edit{
			{"protocol/session/push.go", " && told < pushesPerStep", ""},
		}},
	{"give-up-early", "in a long overload every append is sent just as its time runs out, and none is acknowledged",
		sessionTest("TestAWriteThatWaitsForCreditUntilItIsTooLateIsRefused"), []Edit{
			{"clientcore/line.go", "q.cursor.tooLate(now) {", "false {"},
		}},
	{"offer-retries", "a shard that turns writes away is sent their payloads again and again",
		sessionTest("TestALargeRetryIsOfferedWithoutItsPayload"), []Edit{
			{"clientcore/offer.go", "return cost >= worthOffering", "return false"},
		}},
	{"wait-before-detour", "every client asks the survivors to forward to a dead process during the failover",
		sessionTest("TestADeadProcessIsNotScoutedForDuringAFailover"), []Edit{
			{"clientcore/nodes.go", "n.seekDetour(pingAfter)", "n.seekDetour(0)"},
		}},
	{"prefetch-heads", "a client that starts many streams waits seconds for its other writes",
		story("TestStartingManyStreamsHoldsUpAClientsOtherWritesBriefly"), []Edit{
			{"protocol/shard/write.go", "s.prefetchHead(session, r.Write)", ""},
		}},
	{"routes-at-once", "after a planned handover, gRPC calls first go to the old writer",
		story("TestAGatewayHearsOfAPlannedHandoverAtOnce"), []Edit{
			{"protocol/session/push.go", "range p.eager {", "range p.eager[:0] {"},
		}},
	{"second-hop", "one cut link between two nodes expires the leases of the callers of either",
		story("TestAClientOfOneNodeKeepsAllItsWorkWhenThatIsCutOffFromTheWriter"), []Edit{
			{"protocol/relay/ways.go", "if c.SecondHop || (target.Reachable && len(c.relay.failedAt) == 0) {", "if true {"},
		}},
	{"revive-after-cut-off", "after the client's network heals, work waits for a dial that is deep in its back-off",
		sessionTest("TestTheFirstAnswerAfterACutOffHasEveryNodeDialledAfresh"), []Edit{
			{"clientcore/link.go", "if wasCutOff {", "if false && wasCutOff {"},
		}},
}
