package server

import (
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// A pipelineMeter tells the node of the packets that reach it through the gateway, whose callers all share a few sessions.
type pipelineMeter struct {
	loop *eventLoop
	// messages have come since reportedAt, when the node had this spacing.
	messages, reportedAt, spacing atomic.Int64
}

// noteMessage is gateway.Gateway.NoteMessage. Any goroutine may call it.
func (m *pipelineMeter) noteMessage() (spacing time.Duration) {
	m.messages.Add(1)
	last, at := m.reportedAt.Load(), int64(now())
	if time.Duration(at-last) >= timing.Tick && m.reportedAt.CompareAndSwap(last, at) {
		m.loop.inbox.post(m.report)
	}
	if time.Duration(at-last) > timing.PacketMemory {
		m.spacing.Store(0) // It is out of date.
	}
	return time.Duration(m.spacing.Load())
}

func (m *pipelineMeter) report() {
	m.loop.node.NotePackets(int(m.messages.Swap(0)))
	m.spacing.Store(int64(m.loop.node.Spacing()))
}
