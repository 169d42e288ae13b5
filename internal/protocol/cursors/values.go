package cursors

import (
	"slices"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// Snapshot implements machine.Watchable, for a prefix. It is one encoded api.Values, unless there are none.
func (m *Machine) Snapshot(f record.Filter) [][]byte {
	var list api.Values
	first, _ := slices.BinarySearch(m.names, f.Name)
	for _, name := range m.names[first:] {
		if !strings.HasPrefix(name, f.Name) {
			break
		}
		c := m.saved[name]
		list.Values = append(list.Values, &api.Value{Key: name, Value: c.data, Revision: c.revision, Unsure: m.IsUnsure(c.revision)})
	}
	if len(list.Values) == 0 {
		return nil
	}
	encoded, _ := list.MarshalVT() // It can't fail.
	return [][]byte{encoded}
}

// index keeps names in step with a change to saved.
func (s *state) index(name string, exists bool) {
	switch i, listed := slices.BinarySearch(s.names, name); {
	case exists && !listed:
		s.names = slices.Insert(s.names, i, name)
	case listed && !exists:
		s.names = slices.Delete(s.names, i, i+1)
	}
}
