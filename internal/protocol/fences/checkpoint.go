package fences

import (
	"fmt"
	"maps"
	"slices"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/codec"
)

// A section is the fences in a checkpoint, in order.
type section struct {
	Fences []savedFence `cbor:"1,keyasint,omitempty"`
}

type savedFence struct {
	_        struct{} `cbor:",toarray"`
	Name     string
	OfCursor bool
	Lock     string
	Token    uint64
	Tenant   access.Tenant
}

// Capture implements machine.Machine. Each fence is charged more than it takes in the result.
func (m *Machine) Capture() (encode func() []byte) {
	kept := maps.Clone(m.kept)
	return func() []byte {
		var s section
		for _, k := range slices.SortedFunc(maps.Keys(kept), key.compare) {
			s.Fences = append(s.Fences, savedFence{Name: k.name, OfCursor: k.ofCursor, Lock: k.lock, Token: kept[k].token, Tenant: kept[k].tenant})
		}
		return codec.Append(nil, s)
	}
}

// Decode implements machine.Machine.
func (m *Machine) Decode(data []byte) (restore func(), err error) {
	var s section
	if data != nil {
		if err := codec.Decode(data, &s); err != nil {
			return nil, fmt.Errorf("decode fences: %w", err)
		}
	}
	decoded := state{kept: make(map[key]fence, len(s.Fences))}
	for _, f := range s.Fences {
		decoded.set(key{f.Name, f.OfCursor, f.Lock}, fence{f.Token, f.Tenant})
	}
	return func() { m.state = decoded }, nil
}
