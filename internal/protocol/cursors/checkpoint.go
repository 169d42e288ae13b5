package cursors

import (
	"fmt"
	"maps"
	"slices"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/codec"
)

// A section is the cursors in a checkpoint. Its keys differ from the registry's,
// because checkpoints from before there were sections have both in one map.
type section struct {
	// Cursors is sorted by name.
	Cursors []savedCursor `cbor:"46,keyasint,omitempty"`
	// Revisions has those of Cursors, in the same order. Older checkpoints lack it.
	Revisions    []uint64 `cbor:"48,keyasint,omitempty"`
	LastDeletion uint64   `cbor:"49,keyasint,omitempty"`
	// Deletions has the latest, oldest first, while a loss leaves it in doubt whether any other absent value is so.
	Deletions []savedDeletion `cbor:"222,keyasint,omitempty"`
}

type savedDeletion struct {
	_              struct{} `cbor:",toarray"`
	Name, Revision uint64
}

type savedCursor struct {
	_      struct{} `cbor:",toarray"`
	Name   string
	Tenant access.Tenant
	Data   []byte
}

// unknownRevision is given to the cursors of a checkpoint that has no revisions. It is below
// every revision that a later save gets. A replica that replays such a cursor's record knows
// better, so until the next save a failover can cause a needless conflict, and nothing worse.
const unknownRevision = 1

// Capture implements machine.Machine. Each cursor is charged more than it takes in the result.
func (m *Machine) Capture() (encode func() []byte) {
	saved, lastDeletion := maps.Clone(m.saved), m.deleted.newest()
	var deleted []savedDeletion
	if m.IsUnsure(0) {
		deleted = m.deleted.since(m.IsUnsure)
	}
	return func() []byte {
		s := section{make([]savedCursor, 0, len(saved)), make([]uint64, 0, len(saved)), lastDeletion, deleted}
		for _, name := range slices.Sorted(maps.Keys(saved)) {
			c := saved[name]
			s.Cursors, s.Revisions = append(s.Cursors, savedCursor{Name: name, Tenant: c.tenant, Data: c.data}), append(s.Revisions, c.revision)
		}
		return codec.Append(nil, s)
	}
}

// Decode implements machine.Machine.
func (m *Machine) Decode(data []byte) (restore func(), err error) {
	var s section
	if data != nil {
		if err := codec.Decode(data, &s); err != nil {
			return nil, fmt.Errorf("decode saved cursors: %w", err)
		}
	}
	if s.Revisions == nil {
		s.Revisions = slices.Repeat([]uint64{unknownRevision}, len(s.Cursors))
	}
	if len(s.Revisions) != len(s.Cursors) {
		return nil, fmt.Errorf("decode saved cursors: %d have %d revisions", len(s.Cursors), len(s.Revisions))
	}
	decoded := state{saved: make(map[string]cursor, len(s.Cursors)), deleted: deletions{forgotten: s.LastDeletion}}
	for _, d := range s.Deletions {
		decoded.deleted.latest = append(decoded.deleted.latest, deletion{name: d.Name, revision: d.Revision})
	}
	for i, c := range s.Cursors {
		decoded.set(c.Name, cursor{data: c.Data, empty: len(c.Data) == 0, revision: s.Revisions[i], tenant: c.Tenant})
	}
	return func() { m.state = decoded }, nil
}
