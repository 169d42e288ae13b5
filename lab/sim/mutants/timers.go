package mutants

// ofTimers breaks the rules of timers. Each is named after the check that should catch it.
var ofTimers = []Mutant{
	{"T1a", "a timer fires though its cancellation is on its way", []Edit{
		{"protocol/timers/due.go", `t.Stream, key); changed {`, `t.Stream, key); changed && false {`},
	}},
	{"T1b", "a stream's deletion leaves its timers", []Edit{
		{"protocol/timers/timers.go", "\t\t\tm.end(t)\n", "\t\t\t_ = t\n"},
	}},
	{"T1c", "a timer fires behind its stream's uncommitted deletion", []Edit{
		{"protocol/timers/proposals.go", "\tp.deletions[stream] = offset\n", ""},
	}},
	{"T2a", "a timer fires by the writer's own clock", []Edit{
		{"protocol/shard/timers.go", "passed, toLine, served := set.clock.PassedByMost(now)", "passed, toLine, served := set.clock.UnixMsAt(now)"},
	}},
	{"T2b", "a timer's event is dated by a clock that is behind", []Edit{
		{"protocol/shard/timers.go", "max(s.set.clock.UnixMsAt(s.set.host.Now()), t.AtMs)", "s.set.clock.UnixMsAt(s.set.host.Now())"},
	}},
	{"T3", "a cancellation succeeds though the event is on its way", []Edit{
		{"protocol/timers/timers.go", "m.proposals.of(stream, key); ok {", "m.proposals.of(stream, key); ok && proposed != \"\" {"},
	}},
	{"T4", "a late setting brings back a timer that has ended", []Edit{
		{"protocol/timers/timers.go", "max(ends.recall(key), ends.recall(w.Name)) > bound", "false"},
	}},
	{"T5", "a page of timers repeats the last of the page before", []Edit{
		{"protocol/timers/list.go", `list.After+"\x01"`, "list.After"},
	}},
	{"T6", "a timer that is set for a time which has passed never fires", []Edit{
		{"protocol/timers/due.go", "\t\td.behind = append(d.behind, p)\n", ""},
	}},
	{"D5a", "timers fire before a recovery is confirmed", []Edit{
		{"protocol/shard/timers.go", "s.stateIsUnconfirmed() || m.UnconfirmedRecovery() != 0", "false"},
	}},
	{"D5b", "timers fire in a state that has lost records", []Edit{
		{"protocol/shard/timers.go", "s.stateIsUnconfirmed() || ", ""},
	}},
}
