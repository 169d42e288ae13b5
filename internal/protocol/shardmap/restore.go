package shardmap

// A Restore is the one that has claimed a cluster. No other ever can.
type Restore struct {
	ID    uint64 `cbor:"1,keyasint"`
	Ended bool   `cbor:"2,keyasint,omitempty"`
}

// Admits reports whether a restore has the claim, or may still get it.
func (m *Map) Admits(r Restore) bool { return m.Restore == nil || m.Restore.ID == r.ID }

// IsBeingRestored reports whether a restore has begun, and has not ended.
func (m *Map) IsBeingRestored() bool { return m.Restore != nil && !m.Restore.Ended }

func (m *Map) noteRestore(r Restore) {
	if m.Restore == nil || r.Ended {
		m.Restore = &r
	}
}
