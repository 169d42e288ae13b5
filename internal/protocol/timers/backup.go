package timers

import (
	"iter"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/machine"
)

// Export implements machine.Durable. Each timer is an entry, with its stream's name.
func (m *Machine) Export(after string) iter.Seq[*api.BackupPart_State] {
	return func(yield func(*api.BackupPart_State) bool) {
		for e := range m.under("", after+"!") { // That is the next byte after the space.
			t := e.decode()
			c := change{ID: t.ID, AtMs: t.AtMs, Data: []byte(t.Data), Headers: []byte(t.Headers), Doubts: t.doubts}
			if !yield(&api.BackupPart_State{Name: t.Stream, Data: codec.Append(nil, c)}) {
				return
			}
		}
	}
}

// Import implements machine.Durable. It may take the whole room, since the old shard may have had less other state when the timer was set.
func (m *Machine) Import(w machine.Write, exported *api.BackupPart_State) machine.Proposal {
	var c change
	if codec.Decode(exported.Data, &c) != nil || !c.isValid() || !m.Shard.IsBeingRestored() { // A late one could set a fired timer again.
		return machine.Refuse(api.Code_CONFLICT)
	}
	m.proposals.begin(w.Offset)
	if c.Doubts != 0 {
		c.Doubts = unsureChange // No unsure event is restored as such.
	}
	return m.set(w, m.current(w.Name, api.TimerKey(w.Name, c.ID)), c, m.room.Limit())
}

func (c change) isValid() bool {
	t := api.TimerChange{Id: c.ID, AfterMs: new(uint64), Data: c.Data, Headers: c.Headers}
	return c.AtMs > 0 && c.AtMs <= api.LatestTimerMs && t.CheckSet() == nil
}

// Exported describes an entry that Export made. fired says that the timer has an unsure event.
func Exported(entry *api.BackupPart_State) (payloadBytes int, fired bool, _ error) {
	var c change
	err := codec.Decode(entry.Data, &c)
	return len(c.Data), c.Doubts&unsureEvent != 0, err
}
