package shardmap

// The map that a recovery goes on from may have a retention or a quota that had since been raised. So the new history
// begins with a pin that has its own id, and which only an operator releases. While it is there, no node proposes
// what would raise a floor: an Advance, a QuotaTrim or an Excess. The map's age stands still, so the pin never lapses.
//
// Commands do just what they do with a backup's pin, so none of this needs a cluster version.
//
// A restore gets such a pin too, with the id of its claim, if its backup's namespaces are in the same doubt.

// UnconfirmedRecovery returns the id of the recovery or restore whose namespaces an operator has yet to confirm, or 0.
func (m *Map) UnconfirmedRecovery() uint64 {
	for _, pin := range m.Pins {
		if m.IsOperatorsPin(pin.ID) {
			return pin.ID
		}
	}
	return 0
}

// IsOperatorsPin reports whether only an operator's confirmation may release the pin with an id.
func (m *Map) IsOperatorsPin(id uint64) bool {
	return m.Includes(id) || m.Restore != nil && m.Restore.ID == id
}

// awaitConfirmation replaces the pin of any earlier recovery, so that a late confirmation of that one does nothing.
func (m *Map) awaitConfirmation(id uint64) {
	m.dropPins(func(pin RetentionPin) bool { return m.IsOperatorsPin(pin.ID) })
	m.Pins = append(m.Pins, RetentionPin{id, m.Age})
}
