package mutants

// scarcityHeuristics are those that keep scarce packets, an overload or a stall from growing.
var scarcityHeuristics = []Heuristic{
	{"exchanges", "a node that is short of packets queues them for seconds",
		story("TestScarcePacketsMakeBatchesGrow"), []Edit{
			{"protocol/exchange/spacing.go", "s.standingFor >= timing.SpaceAfter &&", "false &&"},
		}},
	{"spacing-for-loss", "a node whose short queue drops packets sends no fewer",
		story("TestDroppedPacketsMakeBatchesGrow"), []Edit{
			{"protocol/exchange/spacing.go", "if dropping && ", "if false && "},
		}},
	{"ease-strain", "a slow machine rations for ever while the others have room",
		story("TestLoadLeavesSlowMachinesThoughTheOthersAreBusy"), []Edit{
			{"protocol/placement/strain.go", "ss[from] == nil || given", "true || given"},
		}},
	{"bounded-gate", "a packet for a dead shard alone holds up its link",
		story("TestADeadShardHoldsUpNoOthersInItsExchanges"), []Edit{
			{"clientcore/gate.go", "min(spacingsPerAnswer*g.spacing, longestHold)", "time.Hour"},
		}},
	{"bounded-exchange", "answers wait for one that a dead shard will never give",
		story("TestADeadShardHoldsUpNoOthersInItsExchanges"), []Edit{
			{"protocol/exchange/link.go", "return l.openedAt + spacing\n", "return l.openedAt + time.Hour\n"},
		}},
	{"shedding", "an overload's backlog lasts for a minute though its callers would rather be refused",
		story("TestSheddingEndsTheBacklogOfFullLinks"), []Edit{
			{"clientcore/line.go", "if n.shouldShed(q.cursor, now) {", "if false {"},
		}},
	{"excuse-outages", "the backlog of an outage is shed, though it would have drained",
		story("TestNothingIsShedAfterAnOutage/frozen"), []Edit{
			{"protocol/flow/lasting.go", " && o.excusedFor <= 0", ""},
		}},
	{"excuse-failovers", "appends are shed because a node is down",
		story("TestNothingIsShedInAFailover"), []Edit{
			{"protocol/flow/lasting.go", "if down == 0 && o.quietFor", "if o.quietFor"},
		}},
	{"shared-stalls", "a stall of every disk moves most shards, and takes twice as long",
		story("TestAStallOfEveryDiskMovesNoShardAndDoesNotGrow"), []Edit{
			{"protocol/shardlog/policy.go", "(stalled && s.blamesDisks(change))", "(stalled && false)"},
		}},
}
