package mutants

// ofRemovals breaks the rules for what readers are told of removed events, and for what may be removed.
var ofRemovals = []Mutant{
	{"R1", "a shared page outlives a removal", []Edit{
		{"protocol/watch/pages.go", " && p.isCurrent()", ""},
	}},
	{"R2", "a watcher gets events that its resync has covered", []Edit{
		{"protocol/watch/removed.go", "s.excused != nil && slices.ContainsFunc(part.entries, s.isExcused)", "false"},
	}},
	{"R3", "a slow read is told that its events are gone", []Edit{
		{"protocol/history/read.go", "fail(ErrUnfinished)", "done(page, nil)"},
	}},
	{"R4", "a group is not told of a gap that lies before an earlier one", []Edit{
		{"protocol/dispatch/save.go", "noteGap(next record.Offset) {", "noteGap(next record.Offset) {\nif next <= d.lastGap {\nreturn\n}"},
	}},
	{"R5", "a full disk drops its stubs without the other homes' leave", []Edit{
		{"protocol/history/stubs.go", "|| slices.ContainsFunc(homes, silent)", "&& slices.ContainsFunc(homes, silent)"},
	}},
	{"R6", "events age by settings that a recovery may have brought back", []Edit{
		{"protocol/epochstore/lead.go", " && m.UnconfirmedRecovery() == 0", ""},
	}},
	{"R7", "a resync for a stream's purged events covers its deletion too", []Edit{
		{"protocol/watch/removed.go", "return e.Offset >= s.excused.Floors.Of(name)", "return e.Offset >= s.excused.StartOf(name)"},
	}},
	{"R8", "the record that set a timer outlives its stream's events", []Edit{
		{"protocol/record/removal.go", "e.Record.ChangesTimer() && ", "false && "},
	}},
	{"R9", "the record that set a timer goes though its stream's events stay", []Edit{
		{"protocol/record/removal.go", "e.Record.ChangesTimer() && e.Offset < m.StartOf(e.Record.Name())", "e.Record.ChangesTimer()"},
	}},
	{"R10", "a former replica keeps a checkpoint with an erased timer", []Edit{
		{"protocol/shardlog/log.go", "\tl.shards[l.sweeps%len(l.shards)].eraseTimersIfDue()\n", ""},
	}},
	{"R11", "a former replica deletes what may be the last checkpoint", []Edit{
		{"protocol/shardlog/erasure.go", "s.copyCheckpoint(s.deleteOlderCheckpoint)", "s.deleteOlderCheckpoint(saved+1, nil)"},
	}},
}
