package epochstore

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"
)

// Raft takes any answer to a heartbeat as a sign that what it last sent that follower was lost, and sends it all again.
// A node that thaws answers hundreds at once. Only the answer to a heartbeat that followed those entries is such a sign.
// So a heartbeat carries a count of what the follower has been sent, which its answer echoes.

// sendings has that count for each follower.
type sendings map[uint64]uint64

// note takes a message that is about to be sent.
func (counts sendings) note(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgSnap:
		counts[m.GetTo()]++
	case raftpb.MsgHeartbeat:
		m.Context = binary.AppendUvarint(nil, counts[m.GetTo()])
	}
}

// isStale reports whether a message answers a heartbeat from before the last sending.
func (counts sendings) isStale(m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgHeartbeatResp {
		return false
	}
	count, _ := binary.Uvarint(m.Context)
	m.Context = nil // Raft would take it for that of a read.
	if count != counts[m.GetFrom()] {
		return true
	}
	counts[m.GetFrom()]++ // What this answer leads to is sent only at the end of the turn.
	return false
}
