package stories

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/lab/sim"
)

// These stories are about the limits of the namespace "busy/". Its events have about a thousand bytes.

const quotaEvents = 200

var quotaBytes = new(uint64(quotaEvents * 1000))

func (s *story) appendKilobyte(stream string) *sim.Op {
	return s.client.Append(stream, fmt.Sprintf("%-960s", s.client.Unique()))
}

// A press appends at a steady rate to streams of "busy/" in turn, and now and then to one of the default namespace.
type press struct {
	stored, refused int
	// harm is the first failure of the other stream.
	harm    error
	stopped bool
}

func (s *story) press(perSecond, streams int, refusal error) *press {
	p, sent := new(press), 0
	s.Every(time.Second/time.Duration(perSecond), func() {
		if sent++; p.stopped {
			return
		}
		s.appendKilobyte(fmt.Sprint("busy/", sent%streams)).Then = func(op *sim.Op) {
			if op.Err == nil {
				p.stored++
			} else if errors.Is(op.Err, refusal) {
				p.refused++
			}
		}
		if sent%10 == 0 {
			s.client.Append(orders, s.client.Unique()).Then = func(op *sim.Op) { p.harm = errors.Join(p.harm, op.Err) }
		}
	})
	return p
}

func TestAQuotaHoldsThroughFailoversAndRestartsAndHarmsNobodyElse(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 8})
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: quotaBytes})
	p := s.press(100, 32, clientcore.ErrOverQuota)
	s.Run(5 * time.Second)
	full := p.stored
	s.expect(full >= quotaEvents*95/100 && full <= quotaEvents+100 && p.refused > 0, "%d events were stored, and %d refused", full, p.refused)
	for _, n := range s.Nodes {
		n.Crash()
		s.Run(3 * time.Second)
		n.Start()
		s.Run(8 * time.Second)
	}
	s.expect(p.stored == full && p.harm == nil, "%d more were stored, and the other stream got %v", p.stored-full, p.harm)

	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: new(2 * *quotaBytes)})
	s.until(func() bool { return p.stored >= 2*quotaEvents*95/100 })
}

func TestAQuotaCountsWhatWasThereAndGivesBackWhatGoes(t *testing.T) {
	s := begin(t, sim.Config{Shards: 4})
	for i := range quotaEvents + 20 {
		s.appendKilobyte(fmt.Sprint("busy/", i%2)).Must()
	}
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: quotaBytes})
	s.expectError(s.appendKilobyte("busy/new"), clientcore.ErrOverQuota, clientcore.ErrFull, clientcore.ErrRefused)
	fill := func(stream string) (stored int) {
		s.Run(3 * time.Second)
		for ; s.appendKilobyte(stream).Wait().Err == nil; stored++ {
			s.expect(stored < 2*quotaEvents, "the quota doesn't hold")
		}
		return stored
	}
	s.client.Delete("busy/0", nil).Must()
	stored := fill("busy/new")
	s.expect(stored >= 80 && stored <= 100, "after a deletion that left 110 events, %d more fitted", stored)

	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/1"})
	stored = fill("busy/new")
	s.expect(stored >= 100 && stored <= 120, "after a nested namespace took 110 events, %d more fitted", stored)

	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 20_000}, Confirm: true})
	s.Run(30 * time.Second)
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", Retention: &api.SetNamespaceRequest_Forever{Forever: true}})
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/1", Remove: true})
	stored = fill("busy/new")
	s.expect(stored >= 80 && stored <= 100, "with only the 110 events of a removed namespace left, %d more fitted", stored)
}

func TestANamespaceThatTrimsLosesOnlyItsOwnOldestEvents(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 8})
	s.client.Append(orders, "older than all").Must()
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: quotaBytes, WhenFull: api.WhenFull_TRIM, Confirm: true})
	const streams, each = 20, 50
	for i := range streams * each {
		s.appendKilobyte(fmt.Sprint("busy/", i/each)).Must()
		if s.Run(20 * time.Millisecond); i%300 == 299 {
			s.Writer(s.ShardOf(fmt.Sprint("busy/", i/each))).Restart()
		}
	}
	s.Run(10 * time.Second)
	var kept []int
	total := 0
	for i := range streams {
		kept = append(kept, len(s.client.Read(fmt.Sprint("busy/", i))))
		total += kept[i]
	}
	s.expect(total <= quotaEvents*105/100 && total >= quotaEvents*3/4 && slices.Max(kept[:streams-7]) == 0 && slices.Min(kept[streams-2:]) == each,
		"from the oldest stream to the newest, these events are left: %v", kept)
	s.expectList(s.client.Read(orders), "older than all")
}

func TestARateIsSharedByTheWritersThatWantIt(t *testing.T) {
	const rate, seconds = 100, 20
	for name, c := range map[string]struct {
		offered, streams int
		withoutLeader    bool
	}{
		"one stream within it": {offered: 90, streams: 1},
		"all shards within it": {offered: 90, streams: 32},
		"one stream beyond it": {offered: 400, streams: 1},
		"all shards beyond it": {offered: 400, streams: 32},
		"while a leader dies":  {offered: 400, streams: 32, withoutLeader: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 5, Shards: 8})
			s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", Rate: new(uint64(rate))})
			p := s.press(c.offered, c.streams, clientcore.ErrOverRate)
			s.Run(5 * time.Second) // Until the first burst is spent.
			before := p.stored
			if c.withoutLeader {
				s.Leader().Crash()
			}
			s.Run(seconds * time.Second)
			got, want := (p.stored-before)/seconds, min(c.offered, rate)
			s.expect(got >= want*9/10 && got <= want*11/10 && (p.refused > 0) == (c.offered > rate) && p.harm == nil,
				"%d events a second were stored, %d were refused, and the other stream got %v", got, p.refused, p.harm)
		})
	}
}

func TestShorteningARetentionChangesNothingUnlessItIsConfirmed(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Append("busy/0", "old").Must()
	s.save("older")
	shorter := &api.SetNamespaceRequest{Prefix: "busy/", Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 1000}}
	call := s.StartSettingNamespace(shorter)
	s.Run(time.Minute)
	answer := call.Answers[len(call.Answers)-1]
	s.expect(answer.Code == api.Code_CONFLICT && strings.Contains(answer.Message, "from 1h to 1s"), "it got %v", answer)
	s.expectList(s.client.Read("busy/0"), "old")

	shorter.Confirm = true
	s.SetNamespace(shorter)
	s.Run(10 * time.Second)
	s.expectList(s.client.Read("busy/0"))
	s.end("older")
}

func TestARestartGrantsNoMoreOfARate(t *testing.T) {
	const rate, restarts, nodes = 10, 5, 5
	s := begin(t, sim.Config{Nodes: nodes, Shards: 8})
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", Rate: new(uint64(rate))})
	p := s.press(200, 32, clientcore.ErrOverRate)
	s.Run(2 * time.Second)
	before, began := p.stored, s.Now()
	for range restarts {
		s.crashEveryNode()
		s.startEveryNode()
		s.Run(2 * time.Second)
	}
	seconds := (s.Now() - began).Seconds()
	s.expect(float64(p.stored-before) <= rate*(seconds+nodes), "%d appends were taken in %.1f s", p.stored-before, seconds)
}
