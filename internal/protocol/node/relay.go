package node

import (
	"math/rand/v2"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/relay"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A RelayWorld joins a node to its relay, which the driver runs outside the turns. None of these may block.
type RelayWorld struct {
	// ToRelay has calls made where the relay runs, in order, and then a Flush of it. Unless urgent, that can wait for a tick.
	ToRelay func(calls []func(), urgent bool)
	// ToNode is for the relay, and has a call made in a turn, in order.
	ToNode func(call func())
	// Send is the relay's World.Send.
	Send func(addr string, lane peer.Lane, e *peer.Envelope)
}

// relaying is the node's side of its relay.
type relaying struct {
	relay *relay.Relay
	post  func(calls []func(), urgent bool)
	// calls is what this turn has for the relay, and told is the last outlook that it was sent.
	calls []func()
	told  relay.Outlook
	// stuckRenewals is from its last report.
	stuckRenewals []string
	// packets is the sum of its reports since the last tick.
	packets int
}

func (r *relaying) takePackets() int {
	packets := r.packets
	r.packets = 0
	return packets
}

// Relay returns the node's relay. No turn may use it.
func (n *Node) Relay() *relay.Relay { return n.relaying.relay }

func (n *Node) makeRelay(w World) {
	n.relaying.post = w.Relay.ToRelay
	n.relaying.relay = relay.New(relay.World{
		Now: w.Now, Rand: rand.New(rand.NewPCG(uint64(n.host.From.Boot), 0)), Send: w.Relay.Send, Inflow: w.Inflow,
		Report: func(r relay.Report) { w.Relay.ToNode(func() { n.takeReport(r) }) },
	})
}

func (n *Node) takeReport(r relay.Report) {
	n.relaying.stuckRenewals = r.StuckRenewals
	n.relaying.packets += r.Packets
	for range r.Forwarded {
		n.host.Count(coverage.Forwarded)
	}
	for range r.Broken {
		n.host.Count(coverage.ChannelClosed)
	}
}

func (n *Node) toRelay(call func()) { n.relaying.calls = append(n.relaying.calls, call) }

// flushRelay passes on what the turn has for the relay, behind any new outlook.
func (n *Node) flushRelay() {
	r := &n.relaying
	calls := r.calls
	if r.calls = nil; r.post == nil || n.log == nil {
		return
	}
	outlook := relay.Outlook{From: n.host.From, View: n.detector.View(), Spacing: n.Spacing()}
	if n.thawLeft == 0 {
		outlook.FreshUntil = n.lastTick + timing.LongFreeze
	}
	if outlook != r.told {
		r.told = outlook
		r.post([]func(){func() { r.relay.Observe(outlook) }}, false)
	}
	if len(calls) > 0 {
		r.post(calls, true)
	}
}
