package quota

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// measuresPerTurn bounds how many pairs of a namespace and a shard one turn looks at. All of them
// at once could take 10 ms, which would hold up every append. Beyond it, namespaces take turns.
const measuresPerTurn = 2048

// A measurement is a namespace's bytes in the shards that this node writes, from when it had appended so many.
type measurement struct {
	bytes, appended uint64
	known           bool
	// shards is how many have been counted.
	shards int
}

func (m *Meter) measuresInTurns() bool { return len(m.followed)*len(m.written) > measuresPerTurn }

// Used returns a namespace's bytes in the shards that this node writes.
func (m *Meter) Used(a *Account, sm *shardmap.Map, shards []Shard) (bytes uint64, known bool) {
	if !m.measuresInTurns() || a.survey.asked { // That one is being trimmed.
		a.measure(sm, shards)
	}
	return a.measured.bytes + a.Bytes - a.measured.appended, a.measured.known
}

func (a *Account) measure(sm *shardmap.Map, shards []Shard) {
	table, sum := sm.Namespaces(), measurement{appended: a.Bytes, known: true}
	for id, s := range shards {
		if !s.Serving() {
			continue
		}
		counted := true
		for _, entry := range a.entries {
			var from record.Offset
			if a.Trims() { // What has been given up only waits for a checkpoint.
				from = sm.Shards[id].GivenUpIn(entry)
			}
			used, known := s.UsedFrom(table[entry].Prefix, from, a.Trims())
			sum.bytes, counted = sum.bytes+used, counted && known
		}
		if sum.known = sum.known && counted; counted {
			sum.shards++
		}
	}
	a.measured = sum
}

func (a *Account) forgetMeasurement() { a.measured = measurement{appended: a.Bytes} }

// measureSome notes which shards this node writes, and measures the namespaces whose turn it is.
func (m *Meter) measureSome(sm *shardmap.Map, shards []Shard) {
	written := make([]record.ShardID, 0, len(m.written))
	for id, s := range shards {
		if s.Serving() {
			written = append(written, record.ShardID(id))
		}
	}
	if !slices.Equal(written, m.written) {
		for _, a := range m.accounts {
			a.forgetMeasurement()
			a.survey.abandon() // A shard that has moved would count twice.
		}
	}
	m.hasServed = m.hasServed || len(written) > 0
	if m.written = written; !m.measuresInTurns() {
		return
	}
	for range measuresPerTurn/len(written) + 1 {
		m.turn = (m.turn + 1) % len(m.accounts)
		m.accounts[m.turn].measure(sm, shards)
	}
}
