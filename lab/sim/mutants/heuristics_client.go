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
	{"dial-followers", "every client connects to a returning node at the moment of the handover",
		sessionTest("TestANodeThatIsBackAsAFollowerIsDialledBeforeItWrites"), []Edit{
			{"clientcore/routes.go", "if n.wanted && !slices.Contains(known, n) {", "if false && !slices.Contains(known, n) {"},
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
			{"protocol/node/write.go", "s.prefetchHead(session, r.Write)", ""},
		}},
	{"routes-at-once", "a gRPC call waits 100 ms longer in each failover",
		story("TestAGatewayWaitsNoLongerForAFailoverThanAClientOfEveryNode"), []Edit{
			{"protocol/node/routes.go", "if s.eager {", "if false {"},
		}},
	{"second-hop", "one cut link between two nodes expires the leases of the callers of either",
		story("TestAClientOfOneNodeKeepsAllItsWorkWhenThatIsCutOffFromTheWriter"), []Edit{
			{"protocol/node/forwarding.go", "if s.forwarded || (n.detector.View().Reachable(target.ID) && !n.channels.Troubled()) {", "if true {"},
		}},
	{"revive-after-cut-off", "after the client's network heals, work waits for a dial that is deep in its back-off",
		sessionTest("TestTheFirstAnswerAfterACutOffHasEveryNodeDialledAfresh"), []Edit{
			{"clientcore/link.go", "if wasCutOff {", "if false && wasCutOff {"},
		}},
}
