package streams

import (
	"fmt"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
)

var fullReason = fmt.Sprintf("a shard remembers %d MiB of trimmed and deleted streams, and a tenant gets half of what others leave."+
	" Each is remembered until its namespace's retention has passed: wait for that, or shorten it", api.MaxShardTrimBytes>>20)

// A census has what each namespace's trims take, for one state.
type census struct {
	end    record.Offset
	trims  int
	floors record.Floors
	bytes  []int
}

// reserve makes room for a change of a stream's trim, and reports whether there was any.
func (m *Machine) reserve(stream string, from, to machine.Charge) bool {
	return m.room.Reserve(from, to) ||
		m.usedByNamespaceOf(stream) < api.SpareTrimBytes/4 && m.room.ReserveWithin(from, to, api.MaxShardTrimBytes+api.SpareTrimBytes)
}

// usedByNamespaceOf counts anew only after a change, since a full shard may be asked all the time.
func (m *Machine) usedByNamespaceOf(stream string) int {
	floors, _ := m.Retained()
	if c := m.census; c == nil || c.end != m.end || c.trims != len(m.trims) || !slices.Equal(c.floors, floors) {
		m.census = &census{end: m.end, trims: len(m.trims), floors: floors, bytes: make([]int, max(len(floors), 1))}
		for name, t := range m.trims {
			m.census.bytes[floors.Index([]byte(name))] += charge(name, t).Bytes
		}
	}
	return m.census.bytes[floors.Index([]byte(stream))]
}

// NearlyFull reports whether the tenant of the latest trim has used nine tenths of its room.
func (m *Machine) NearlyFull() bool {
	held, most := m.used.Share(m.lastTenant, api.MaxShardTrimBytes)
	return held > 0 && held >= most/10*9
}

// NearlyFullAdvice is for a cluster in which some shard is.
const NearlyFullAdvice = "some shards have little or no room left to remember trimmed and deleted streams, beyond which they refuse more." +
	" Each is remembered until its namespace's retention has passed, so shorten that of a namespace that deletes many"
