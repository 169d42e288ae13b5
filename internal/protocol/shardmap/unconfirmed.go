package shardmap

// The map that a recovery goes on from may have a retention or a quota that had since been raised. So the new history
// begins with a pin that has its own id, and which only an operator releases. While it is there, no node proposes
// what would raise a floor: an Advance, a QuotaTrim or an Excess. The map's age stands still, so the pin never lapses.
//
// Commands do just what they do with a backup's pin, so none of this needs a cluster version.

// UnconfirmedRecovery returns the history of the recovery whose namespaces an operator has yet to confirm, or 0.
func (m *Map) UnconfirmedRecovery() uint64 {
	for _, pin := range m.Pins {
		if m.Includes(pin.ID) {
			return pin.ID
		}
	}
	return 0
}

// awaitConfirmation replaces the pin of any earlier recovery, so that a late confirmation of that one does nothing.
func (m *Map) awaitConfirmation() {
	m.dropPins(func(pin RetentionPin) bool { return m.Includes(pin.ID) })
	m.Pins = append(m.Pins, RetentionPin{m.History(), m.Age})
}
