package mutants

// Leaks each make one thing grow for ever. No seed is long enough to notice, and a
// steady run of package soak must.
var Leaks = []Mutant{
	{"memory", "a node keeps its sessions once they are closed", []Edit{
		{"protocol/session/session.go", "nil, sessions[:last]", "nil, sessions[:last]; s.set.closed = append(s.set.closed, s)"},
		{"protocol/session/set.go", "type Set struct {", "type Set struct { closed []*Session"},
	}},
	{"callback", "a node keeps its writes in a chain of callbacks, which only the heap shows", []Edit{
		{"protocol/shard/write.go", "answer := s.answerer(w)\n", "answer := s.answerer(w); last := s.set.chain; s.set.chain = func() { _, _ = last, r }\n"},
		{"protocol/shard/set.go", "type Set struct {", "type Set struct { chain func()"},
	}},
	{"map", "the map keeps the marks that have grown old", []Edit{
		{"protocol/shardmap/retention.go", "m.setAged(s, slices.Clone(aged))", "s.Old = append(slices.Clip(s.Old), old.Marks[:passed]...); m.setAged(s, slices.Clone(aged))"},
		{"protocol/shardmap/shard.go", "type Shard struct {", "type Shard struct { Old []Mark `cbor:\"99,keyasint,omitempty\"`"},
	}},
	{"disk", "a node drops the records of every shard but the first", []Edit{
		{"protocol/history/retention.go", "h.Disk.Drop(floors)", "floors[0] = disk.Floor{}; h.Disk.Drop(floors)"},
	}},
}
