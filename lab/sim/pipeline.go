package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/lab/sim/check"
)

// A Pipeline is a gRPC caller that follows PRODUCERS in tideline.proto. A Client stands
// for the node that it calls, which goes on with what it was sent after the caller has left.
type Pipeline struct {
	cluster  *Cluster
	number   int
	id       uint64
	sequence uint64
	mark     clientcore.Mark // nil until the first has come
	// marks counts those that have come. It stands for the random part of the last, which the first lacks, as before an upgrade.
	marks uint64
	call  *pipelineCall
	// unsettled has the appends without an outcome, in order.
	unsettled []*PipedAppend
}

type pipelineCall struct {
	via      *Client
	producer *clientcore.Producer
	// delay is how long a message takes, each way.
	delay time.Duration
}

// A PipedAppend is an append of a Pipeline. Its Result is set once it is Done.
type PipedAppend struct {
	clientcore.Result
	Done bool

	write     *api.Write
	numbering clientcore.Numbering
	call      *check.Call
}

// NewPipeline returns a caller with a new producer, which must then move to a client.
func (c *Cluster) NewPipeline() *Pipeline {
	c.clients++
	return &Pipeline{cluster: c, number: c.clients, id: c.Rand.Uint64() | 1}
}

// MoveTo leaves the present call, and resends what has no outcome on a new one.
func (p *Pipeline) MoveTo(via *Client, delay time.Duration) {
	p.cluster.Tracef("pipeline %d moves to %v, with %d appends", p.number, via, len(p.unsettled))
	call := &pipelineCall{via, via.session.Producer(p.id), delay}
	p.call = call
	p.sendAll(p.unsettled)
	via.session.Mark(func(mark clientcore.Mark) {
		p.answer(call, func() {
			first := p.mark == nil
			p.mark = mark
			p.marks++
			if first {
				p.sendAll(p.unsettled)
			}
		})
	})
	via.rearm()
}

// Append sends an append, as soon as the caller has a mark.
func (p *Pipeline) Append(w *api.Write) *PipedAppend {
	p.sequence++
	a := &PipedAppend{write: w, numbering: clientcore.Numbering{Sequence: p.sequence}, call: p.cluster.checker.Called(p.number, w)}
	w.Producer, w.Sequence = p.id, p.sequence // The checker looks for it by these.
	p.unsettled = append(p.unsettled, a)
	p.sendAll([]*PipedAppend{a})
	return a
}

func (p *Pipeline) sendAll(appends []*PipedAppend) {
	if p.mark == nil {
		return
	}
	for _, a := range appends {
		a.numbering.Floor = api.UntagSequence(p.unsettled[0].numbering.Sequence)
		if a.numbering.Mark == nil {
			a.numbering.Mark = p.mark
			a.numbering.Sequence = clientcore.Tagged(a.numbering.Sequence, p.marks-1, a.write)
			a.write.Sequence = a.numbering.Sequence
		} else {
			a.numbering.Resent = true
		}
		p.send(p.call, a, a.numbering)
	}
}

func (p *Pipeline) send(call *pipelineCall, a *PipedAppend, n clientcore.Numbering) {
	p.cluster.After(call.delay, func() {
		op := call.via.start(func(deadline time.Duration, done func(clientcore.Result)) clientcore.Op {
			return call.producer.Write(proto.CloneOf(a.write), n, deadline, done)
		}, nil)
		op.Then = func(op *Op) { p.answer(call, func() { p.settle(a, op.Result) }) }
	})
}

// answer delivers a message from the node, unless the caller has left the call by then.
func (p *Pipeline) answer(call *pipelineCall, deliver func()) {
	p.cluster.After(call.delay, func() {
		if p.call == call {
			deliver()
		}
	})
}

func (p *Pipeline) settle(a *PipedAppend, r clientcore.Result) {
	a.Result, a.Done = r, true
	p.unsettled = slices.DeleteFunc(p.unsettled, func(other *PipedAppend) bool { return other == a })
	p.cluster.judge(a.call, r)
}
