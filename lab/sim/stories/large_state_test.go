package stories

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
)

// The large state of these stories would fill a link for four seconds.
const largeStateBytes, largeStateLink = 8_000_000, 2_000_000

func beginWithLargeState(t *testing.T) *story {
	s := begin(t, sim.Config{LinkRate: largeStateLink, Tuning: node.Tuning{PageRecords: 64}})
	const each = 40_000
	for i := range largeStateBytes / each {
		in := &api.Instance{Service: billing, Instance: fmt.Sprint(i), Endpoint: strings.Repeat("x", each), TtlMs: 3_600_000}
		s.client.Write(&api.Write{Name: billing, Register: in}).Must()
		s.Run(50 * time.Millisecond)
	}
	s.Run(40 * time.Second) // Until every replica has saved it.
	return s
}

// checkpointBytes returns how much of checkpoints the messages have, and the most in one.
func checkpointBytes(messages []sim.Message) (total, most int) {
	for _, m := range messages {
		for _, answer := range m.Fetched {
			size := len(answer.Checkpoint) + len(answer.Piece)
			total, most = total+size, max(most, size)
		}
	}
	return total, most
}

func (s *story) untilCaughtUp(n *sim.Node) {
	s.t.Helper()
	goal := s.Writer(0).Applied(0)
	s.RunUntil(2*time.Minute, func() bool { return n.Map() != nil && n.Applied(0) >= goal })
}

func TestANodeThatRestartsReplaysRecordsInPlaceOfALargeState(t *testing.T) {
	s := beginWithLargeState(t)
	_, absent, _ := s.cast()
	absent.Kill()
	s.saveMany(300)
	answers := s.overhear(fetched)
	absent.Start()
	s.untilCaughtUp(absent)
	total, _ := checkpointBytes(*answers)
	s.expect(total == 0, "it fetched %d bytes of a state that had not changed", total)
}

func TestALargeStateIsCopiedOnceAndHoldsUpNoAppend(t *testing.T) {
	s := beginWithLargeState(t)
	_, emptied, _ := s.cast()
	emptied.Wipe()
	s.Run(2 * time.Second)
	longest, answers := s.trickle(), s.overhear(fetched)
	emptied.Start()
	s.untilCaughtUp(emptied)
	s.Run(5 * time.Second)
	total, most := checkpointBytes(*answers)
	s.expect(total > largeStateBytes && total < largeStateBytes*5/4, "it fetched %d bytes", total)
	s.expect(most <= history.PageBytes, "%d bytes came in one answer", most)
	atMost(s, "the wait of an append", longest(), 400*time.Millisecond)
}

func TestTheCopyOfALargeStateOutlastsLostPiecesAndItsSource(t *testing.T) {
	s := beginWithLargeState(t)
	_, emptied, _ := s.cast()
	emptied.Wipe()
	answers := s.overhear(all(to(emptied), fetched))
	s.Drop(func(m sim.Message) bool { return fetched(m) && len(m.Fetched[0].Piece) > 0 && s.Chance(0.01) })
	emptied.Start()
	s.RunUntil(time.Minute, func() bool {
		total, _ := checkpointBytes(*answers)
		return total > largeStateBytes/4
	})
	for _, n := range s.Others(emptied) {
		if total, _ := checkpointBytes(sentBy(n, *answers)); total > largeStateBytes/8 {
			n.Kill()
			n.Start()
		}
	}
	s.Run(5 * time.Second)
	s.untilCaughtUp(emptied)
	lookup := &api.Request{Lookup: &api.Lookup{Filter: sim.Service(billing), Pages: true, MaxStalenessUs: api.Micros(time.Hour)}}
	s.expectCode(s.Dial(emptied).Send(lookup), api.Code_OK)
}

func TestTheCopyOfALargeStateGoesOnAfterItsSourceHasStalled(t *testing.T) {
	s := beginWithLargeState(t)
	_, emptied, _ := s.cast()
	emptied.Wipe()
	answers := s.overhear(all(to(emptied), fetched))
	emptied.Start()
	s.RunUntil(time.Minute, func() bool {
		total, _ := checkpointBytes(*answers)
		return total > largeStateBytes/2
	})
	source := (*answers)[len(*answers)-1].From
	s.stall(1500*time.Millisecond, time.Second, source)
	s.untilCaughtUp(emptied)
	total, _ := checkpointBytes(*answers)
	s.expect(total < largeStateBytes*5/4, "it fetched %d bytes", total)
}

func sentBy(n *sim.Node, messages []sim.Message) (own []sim.Message) {
	for _, m := range messages {
		if m.From == n {
			own = append(own, m)
		}
	}
	return own
}
