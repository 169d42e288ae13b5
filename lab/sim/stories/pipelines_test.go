package stories

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
)

const nearby = time.Millisecond

// pipeline returns a caller that is with via, and has its mark.
func (s *story) pipeline(via *sim.Client, delay time.Duration) *sim.Pipeline {
	p := s.NewPipeline()
	p.MoveTo(via, delay)
	s.Run(delay + 300*time.Millisecond)
	return p
}

func pipe(p *sim.Pipeline, events ...string) (appends []*sim.PipedAppend) {
	for _, event := range events {
		appends = append(appends, p.Append(&api.Write{Name: orders, Events: [][]byte{[]byte(event)}}))
	}
	return appends
}

func (s *story) expectStored(appends ...*sim.PipedAppend) {
	s.t.Helper()
	for i, a := range appends {
		s.until(func() bool { return a.Done })
		s.expect(a.Err == nil, "append %d failed: %v", i, a.Err)
	}
}

// crowdOut has a shard with a tiny table forget every producer so far.
func (s *story) crowdOut() {
	for range 9 {
		s.NewClient().Append("other", s.client.Unique()).Must()
	}
}

func TestResentAppendsAreStoredOnceAndInOrder(t *testing.T) {
	s := begin(t, sim.Config{})
	p := s.pipeline(s.NewClient(), time.Second)
	stored := pipe(p, "a", "b")
	s.Run(1500 * time.Millisecond) // Their outcomes are on the way back.
	late := pipe(p, "c", "d")
	s.Writer(0).Crash()
	p.MoveTo(s.NewClient(), nearby)
	s.expectStored(append(append(stored, late...), pipe(p, "e")...)...)
	s.Run(2 * time.Second) // The old node gets c and d.
	s.end("a", "b", "c", "d", "e")
}

func TestANewProducerCanResendToAShardThatHasForgottenOthers(t *testing.T) {
	s := begin(t, sim.Config{Tuning: node.Tuning{DedupEntries: 8}})
	idle := s.NewClient() // It hears nothing of the shard, unless it asks.
	s.crowdOut()
	p := s.pipeline(idle, nearby)
	idle.Cut(s.Nodes...)
	appends := pipe(p, "a", "b")
	s.Run(400 * time.Millisecond)
	p.MoveTo(s.client, nearby)
	s.expectStored(appends...)
	s.end("a", "b")
}

func TestANodeThatWasLeftStoresNoSecondCopyOnceTheFirstIsForgotten(t *testing.T) {
	s := begin(t, sim.Config{Tuning: node.Tuning{DedupEntries: 8}})
	const frozen = 5 * time.Second
	p := s.pipeline(s.NewClient(), frozen)
	appends := pipe(p, "once")
	p.MoveTo(s.client, nearby)
	s.expectStored(appends...)
	s.crowdOut()
	s.Run(frozen + time.Second)
	s.end("once")
}

func TestAResentAppendThatIsForgottenIsNotCalledRefused(t *testing.T) {
	s := begin(t, sim.Config{Tuning: node.Tuning{DedupEntries: 8}})
	const slow = 5 * time.Second
	p := s.pipeline(s.NewClient(), slow)
	a := pipe(p, "once")[0]
	s.Run(slow + time.Second)
	s.crowdOut()
	p.MoveTo(s.NewClient(), nearby)
	s.until(func() bool { return a.Done })
	s.expect(errors.Is(a.Err, clientcore.ErrOutcomeUnknown), "it ended with %v", a.Err)
	s.end("once")
}

func TestAResentAppendToAFullNamespaceHoldsUpNoOther(t *testing.T) {
	s := begin(t, sim.Config{})
	s.appendKilobyte("busy/0").Must()
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: new(uint64(500))})
	s.Run(2 * time.Second)
	p := s.pipeline(s.NewClient(), 3*time.Second)
	tooMany := p.Append(&api.Write{Name: "busy/1", Events: [][]byte{[]byte("refused")}})
	p.MoveTo(s.NewClient(), nearby)
	other := pipe(p, "a")[0]
	s.Run(time.Second)
	s.expect(other.Done && other.Err == nil, "the other namespace's append is done: %t, with %v", other.Done, other.Err)
	s.expect(errors.Is(tooMany.Err, clientcore.ErrRefused) && errors.Is(tooMany.Err, clientcore.ErrOverQuota), "the resent append got %v", tooMany.Err)

	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: quotaBytes})
	s.Run(5 * time.Second) // Its first attempt arrives, and would now fit.
	s.expectList(s.client.Read("busy/1"))
	s.end("a")
}
