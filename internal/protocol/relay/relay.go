// Package relay passes a client's requests from the node that it is connected to, the
// relay, to the member that they name, the target, and brings the answers back.
//
//	client --session--> Relay ==channel==> Targets
//	                    Caller   stream    a session of the target's own
//
// A Relay is a state machine of its own, which the driver runs beside the node and never in its
// turns. The two share no memory that changes: each posts calls to the other. Appends and answers pass
// through it as the bytes that they came in (answer.go). It stores and acknowledges nothing.
//
// All clients of a relay share its channels to a target, and all that a channel has
// at a flush leaves in one batch. Renewals, writes and reads have a channel each, on
// separate lanes, so that none waits behind another kind.
//
// Envelopes may be lost, repeated or overtaken, but a session must be none of these. So a
// channel delivers its messages once and in order, or else it breaks (channel.go). It never
// resends: the relay answers UNREACHABLE to whatever was under way, which says nothing
// of the outcome, and the client sends another attempt as it would after any broken connection.
//
// A relay that is cut off from the target sends by way of a member that isn't, which relays in its turn (ways.go).
// Requests can overtake each other when the way changes, as they can when a client changes its own.
//
// The relay's node checks the client's rights, and charges its watches and scans. The target
// learns which token each request came with, and serves it as if it had come directly, under
// that token's budget there (target.go).
package relay

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/exchange"
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/reuse"
)

// A World is everything outside a relay. None of its functions may block.
type World struct {
	// Now reads the node's clock.
	Now  func() time.Duration
	Rand *rand.Rand
	// Send may drop the envelope.
	Send   func(addr string, lane peer.Lane, e *peer.Envelope)
	Inflow Inflow
	// Report passes a report on to the node.
	Report func(Report)
}

// An Outlook is all that a relay knows of its node. It is never modified.
type Outlook struct {
	From peer.Sender
	View *health.View
	// FreshUntil is when a request may first have lain in a socket during a long freeze.
	FreshUntil time.Duration
	// Spacing is the node's. See spacing.go.
	Spacing time.Duration
}

// A Report is what a relay has seen since its last.
type Report struct {
	// Forwarded counts requests, Broken channels, and Packets those of spaced clients.
	Forwarded, Broken, Packets int
	// StuckRenewals has the targets to which renewals don't get through.
	StuckRenewals []string
}

// A Relay is one node's. It is not safe for concurrent use.
type Relay struct {
	channels
	world   World
	outlook Outlook
	// members has those of the outlook's view, by address.
	members map[string]*health.Member
	answers reuse.Slab[Answer]

	exchanges exchange.Schedule
	// someAppend is for noteAppend.
	someAppend api.Request

	lastStream uint64
	// lastFlush is on the node's own clock.
	lastFlush time.Duration
	// unread has the streams whose targets wait to hear that the client has read their answers.
	unread []*stream
	// report is the next one. wasStuck says that the last had StuckRenewals.
	report   Report
	wasStuck bool
	failures
}

// New returns a relay, which turns all requests away until it has an Outlook.
func New(w World) *Relay {
	r := &Relay{world: w, members: map[string]*health.Member{}, lastFlush: w.Now(), failures: newFailures()}
	r.someAppend.Write = new(api.Write)
	r.init(&host.Host{Now: w.Now, Rand: w.Rand}, w.Inflow)
	return r
}

// Observe takes the node's latest outlook.
func (r *Relay) Observe(o Outlook) {
	if o.View != r.outlook.View {
		clear(r.members)
		for i := range o.View.Members {
			r.members[o.View.Members[i].Addr] = &o.View.Members[i]
		}
	}
	r.outlook, r.host.From = o, o.From
	r.exchanges.SetSpacing(o.Spacing)
}

// Receive takes the batches that peer.Envelope.TakeAnswers has returned.
func (r *Relay) Receive(from peer.Sender, batches []peer.Batch) {
	m, self := r.members[from.Addr], r.outlook.From
	if m == nil || m.ID != from.Node || from.Cluster != self.Cluster || from.History != self.History {
		return
	}
	for i := range batches {
		r.receive(from.Addr, &batches[i])
	}
}

// Flush runs the timers that are due, and sends what has been batched. It returns
// when it must be called again, or 0. It must also follow each Outlook soon.
func (r *Relay) Flush() (next time.Duration) {
	now := r.host.Now()
	if now-r.lastTick >= timing.Tick {
		r.tick(now)
		r.tickWays()
		r.sendReport()
		r.answers.Release() // Or an idle relay would keep the envelopes of its last answers.
	}
	r.dropFrozenWrites(now)
	r.reportRead()
	batchAt, releaseAt := r.flush(r.outlook.Spacing), r.exchanges.Flush(now)
	r.host.Flush(r.world.Send)
	if len(r.all) == 0 {
		return releaseAt
	}
	next = r.lastTick + timing.Tick
	return min(next, cmp.Or(batchAt, next), cmp.Or(releaseAt, next))
}

func (r *Relay) sendReport() {
	report := r.report
	report.StuckRenewals, report.Packets = r.stuckRenewals(), r.exchanges.TakePackets()
	isStuck := len(report.StuckRenewals) > 0
	if report.Forwarded > 0 || report.Broken > 0 || report.Packets > 0 || isStuck || r.wasStuck {
		r.world.Report(report)
	}
	r.report, r.wasStuck = Report{}, isStuck
}

// dropFrozenWrites ends those that have waited out a long freeze in a channel, as for it to open.
// Their callers may have repeated them elsewhere, under keys that have expired since.
func (r *Relay) dropFrozenWrites(now time.Duration) {
	frozen := now-r.lastFlush >= timing.LongFreeze
	if r.lastFlush = now; !frozen {
		return
	}
	for _, c := range r.all {
		if c.lane == peer.ForwardedWrites {
			c.fail("this node was frozen")
		}
	}
}
