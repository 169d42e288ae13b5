package mutants

// protocolHeuristics are those of the log, the epoch store, leases, routes and watches.
var protocolHeuristics = []Heuristic{
	{"short-ttl-extra", "a 1 s lease expires while its holder looks for a relay to the writer",
		story("TestTheShortestLeaseSurvivesACutBetweenItsHolderAndTheWriter"), []Edit{
			{"protocol/registry/doubt.go", "host.Padded(max(ttl, min(ttl+timing.ShortTTLExtra, timing.ShortTTL)))", "host.Padded(ttl)"},
		}},
}
