package mutants

// ofNamespaces breaks the rules of namespaces.
var ofNamespaces = []Mutant{
	{"N1a", "every namespace's events age out with the shortest retention", []Edit{
		{"protocol/shardmap/retention.go", "table[table.Of(n.Prefix)].Retention", "min(n.Retention, m.ShortestRetention())"},
	}},
	{"N1b", "a quota's trim raises the floor of the default namespace", []Edit{
		{"protocol/shardmap/quotatrims.go", "aged[at] = max(aged[at], below)", "aged[at], aged[0] = max(aged[at], below), max(aged[0], below)"},
	}},
	{"N1c", "a removed namespace leaves the table before the floors have met", []Edit{
		{"protocol/shardmap/namespaces.go", "s.AgedBy[i] != s.AgedBy[parent]", "parent < 0"},
	}},
	{"N1d", "a shorter retention needs no confirming", []Edit{
		{"protocol/admin/namespaces.go", `danger != "" && `, "false && "},
	}},
	{"N1e", "a quota trims by a count from before a deletion", []Edit{
		{"protocol/history/recount.go", "case exact && !t.stale:", "case exact:"},
		{"protocol/history/recount.go", "case t.measuring:", "case t.measuring && !exact:"},
	}},
	{"N1g", "a quota trims by the disk's estimate", []Edit{
		{"protocol/history/recount.go", "exact := !t.estimated && ", "exact := "},
	}},
	{"N1h", "a quota's trim rounds towards dropping", []Edit{
		{"protocol/quota/ladder.go", "return l.cuts[i].Bytes < least }) - 1", "return l.cuts[i].Bytes < least || i == len(l.cuts)-1 })"},
	}},
	{"N1i", "a quota trims only the first shard", []Edit{
		{"protocol/quota/ladder.go", "if !shards[l.shard].Serving() {", "if !shards[l.shard].Serving() || l.shard > 0 {"},
	}},
	{"N1f", "nothing stands in for a forgotten trim", []Edit{
		{"protocol/streams/streams.go", "floor > t.Before {", "false {"},
	}},
	{"N1t", "a trim's record ages out with the default namespace", []Edit{
		{"protocol/record/removal.go", "if e.Record.RemovesEvents() && ", "if false && "},
	}},
	{"N3a", "a deletion doesn't wait for a quota's pending trim", []Edit{
		{"protocol/quota/removals.go", " || sm.HasPendingTrim(a.Prefix))", ")"},
	}},
	{"N3b", "a quota's trim is taken in any generation", []Edit{
		{"protocol/shardmap/quotatrims.go", "t.Generation == generations[n.Prefix] && ", ""},
	}},
	{"N3d", "a quota counts a stream whose deletion is numbered and not yet applied", []Edit{
		{"protocol/quota/ladder.go", "s.Applied() < v.removalsEnd[id]", "false"},
	}},
	{"N3c", "deletions may call off every trim of a quota", []Edit{
		{"protocol/quota/round.go", "r.calledOff >= maxCalledOff", "false"},
	}},
	{"N2a", "the shards that a failover hides count as room", []Edit{
		{"protocol/quota/room.go", "a.hidden = before - min(before, t.Bytes)", "a.hidden = 0"},
	}},
	{"N2r", "a writer that has just started takes the shards that it has no count of for empty", []Edit{
		{"protocol/quota/room.go", "case a.awaitsTotal():", "case false:"},
	}},
	{"N2c", "an append is charged to the namespace of its first letter", []Edit{
		{"protocol/quota/meter.go", "m.Of(w.Name)", "m.Of(w.Name[:1])"},
	}},
	{"N2b", "every writer has the whole rate", []Edit{
		{"protocol/quota/meter.go", "rate*a.share*", "rate*"},
	}},
}
