package mutants

// ofGroups breaks the rules of consumer groups.
var ofGroups = []Mutant{
	{"G1a", "an event counts as acknowledged once it has been sent", []Edit{
		{"protocol/dispatch/backlog.go", "if s.run.kind == api.Run_EVENTS {", "if false {"},
	}},
	{"G1b", "what a run has not had acknowledged is not sent again", []Edit{
		{"protocol/dispatch/stream.go", "s.unread = s.run.sent[0].offset", ""},
	}},
	{"G1c", "a group passes trimmed events in silence", []Edit{
		{"protocol/dispatch/backlog.go", "s.d.noteGap(next)", "s.d.unsaved = true"},
	}},
	{"G1d", "a stream goes on before the notice of its gap is committed", []Edit{
		{"protocol/dispatch/stream.go", " || s.afterGap > s.d.committedGaps", ""},
	}},
	{"G2a", "a member goes on with a stream after an event has failed", []Edit{
		{"clientcore/runs.go", "first: r, recalled: true}", "first: r}"},
	}},
	{"G2b", "a stream goes on before the parking of its event is committed", []Edit{
		{"protocol/dispatch/parking.go", "s.parkedAt = true, e.offset", "s.parkedAt = false, e.offset"},
	}},
	{"G3a", "a newcomer gets a stream that has not been recalled", []Edit{
		{"protocol/dispatch/stream.go", "s.holder != nil && !s.holder.listed", "s.holder != nil && s.holder != s.findOwner()"},
	}},
	{"G3b", "a newcomer gets a stream that an earlier writer may have given out", []Edit{
		{"protocol/dispatch/owner.go", "d.inherited == 0 || owner.incarnation <= d.settled", "true"},
	}},
	{"G3c", "a member that has lost its subscription holds nothing", []Edit{
		{"protocol/dispatch/seat.go", "s.runs[id].endRun()", "s.runs[id].release()"},
	}},
	{"G3d", "a member begins events while its lease is at risk", []Edit{
		{"clientcore/batches.go", "lease.State == Held && now < lease.Until", "lease.State != Ended"},
	}},
	{"G3e", "a roster is settled while a stream is still being recalled", []Edit{
		{"protocol/dispatch/owner.go", "return s.holder != nil && s.holder != s.findOwner()", "return false"},
	}},
	{"G3f", "a stream is lent though its owner has not released it in this epoch", []Edit{
		{"protocol/dispatch/loans.go", "s.holder != nil || s.releasedBy != owner", "s.holder != nil"},
	}},
	{"G3g", "a new writer forgets the loans", []Edit{
		{"protocol/dispatch/dormant.go", "s.takeLoan()", ""},
	}},
	{"G3h", "a stream is given out while its loan is being committed", []Edit{
		{"protocol/dispatch/stream.go", " || s.moving", ""},
	}},
	{"G3i", "a member's end moves its streams before the shard has committed it", []Edit{
		{"protocol/dispatch/owner.go", "d.departedAt > d.admitted && s.borrower != owner", "false"},
	}},
	{"G3j", "a resumed member gets events before the shard has committed its term", []Edit{
		{"protocol/dispatch/owner.go", "needed := owner.termAt", "needed := uint64(0)"},
	}},
	{"G3k", "a member answers a barrier at once, and its holds are ignored", []Edit{
		{"protocol/dispatch/seat.go", "d.noteHold(ack.Stream, s.member)", ""},
	}},
	{"G3l", "a resumed member doesn't know what its caller has in hand", []Edit{
		{"clientcore/receipts.go", "st.busy, st.confirms = true, true", "st.confirms = true"},
	}},
	{"G3s", "groups with members share no bound on their streams", []Edit{
		{"protocol/dispatch/share.go", "maxWindows = 384", "maxWindows = 38400"},
	}},
	{"G4", "a member that has been replaced keeps its seat, and its acknowledgements count", []Edit{
		{"protocol/dispatch/seat.go", `s.end(api.Code_NO_LEASE, "")`, ""},
		{"protocol/dispatch/stream.go", "delete(s.run.seat.runs, s.run.id)", "if s.holder.listed { delete(s.run.seat.runs, s.run.id) }"},
		{"clientcore/seat.go", "max(t.freed, t.handled) >= t.m.config.Window/16", "true"}, // Or the member would hear of its end first.
	}},
	{"G5", "a member leaves before what it has handled is committed", []Edit{
		{"clientcore/member.go", " && !m.awaitsCommit()", ""},
	}},
	{"G6", "an event comes again before the delay that its handler asked for", []Edit{
		{"protocol/dispatch/failures.go", "if delayMs > 0 {", "if false {"},
	}},
	{"G7", "a member that drains begins events", []Edit{
		{"clientcore/batches.go", "m.err != nil || m.draining", "m.err != nil"},
		{"clientcore/slots.go", "m.draining = true", "_ = m"},
	}},
	{"G8", "the first death of a member counts against its events", []Edit{
		{"protocol/dispatch/suspects.go", "uint32{0, 0, 16, 4, 1}", "uint32{1}"},
	}},
	{"G9", "a stream waits at a busy member beside a free slot", []Edit{
		{"protocol/dispatch/loans.go", "return !d.refused && !d.noRoom &&", "return false &&"},
	}},
}
