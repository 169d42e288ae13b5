package node

// NotePackets counts packets that callers have sent outside any session, as to the gateway. See package exchange.
func (n *Node) NotePackets(count int) { n.sessions.NotePackets(count) }
