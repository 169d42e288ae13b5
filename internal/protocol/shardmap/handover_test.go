package shardmap

import (
	"bytes"
	"reflect"
	"testing"
)

var (
	oldReplicas     = []Replica{{1, 1}, {2, 1}, {3, 1}}
	plannedReplicas = []Replica{{2, 1}, {3, 1}, {4, 1}}
)

// planned returns a map whose shard 0 is in epoch 1 with a plan, and the handover at offset 7.
func planned() (*Map, Handover) {
	m := Found(1, []Member{{ID: 1, Addr: "a"}, {ID: 2, Addr: "b"}, {ID: 3, Addr: "c"}, {ID: 4, Addr: "d"}}, 2, Settings{})
	m = m.Apply(2, 1, Command{Closes: []Close{{Replicas: oldReplicas}}})
	m = m.Apply(3, 1, Command{Plans: []Plan{{Epoch: 1, Replicas: plannedReplicas, Reason: WriterStopping}}})
	return m, Handover{Next: m.Shards[0].PlannedFrom(7)}
}

func TestAnyCloseOpensThePlannedEpoch(t *testing.T) {
	for name, between := range map[string]Command{
		"nothing":        {},
		"a second plan":  {Plans: []Plan{{Epoch: 1, Replicas: oldReplicas}}},
		"a raised floor": {Floor: 1000},
	} {
		m, h := planned()
		m = m.Apply(4, 1, between).Apply(5, 1, Command{Closes: []Close{{Epoch: 1, End: 7, Replicas: oldReplicas, Reason: WriterUnreachable}}})
		h.Next.Reason = WriterUnreachable // Only the reason is the close's own.
		if s := m.Shards[0]; !reflect.DeepEqual(s.Open(), h.Next) || s.Planned != nil || s.SkipTo != between.Floor {
			t.Errorf("after %s, the shard is %+v, want it in %+v", name, s, h.Next)
		}
	}
}

func TestAMapThatIsAheadIsEncodedAndAdvancedAsRecorded(t *testing.T) {
	m, h := planned()
	ahead := m.WithHandovers([]Handover{h})
	if !ahead.IsAhead(0) || ahead.IsAhead(1) || !reflect.DeepEqual(ahead.Handovers(), []Handover{h}) || ahead.WithHandovers([]Handover{h}) != ahead {
		t.Fatalf("it is ahead by %v", ahead.Handovers())
	}
	if !bytes.Equal(ahead.Encode(), m.Encode()) || !bytes.Equal(ahead.Apply(4, 1, Command{}).Encode(), m.Apply(4, 1, Command{}).Encode()) {
		t.Error("the handover has leaked into Raft's map")
	}
	if recorded := ahead.Apply(4, 1, Command{Closes: []Close{h.Close()}}); recorded.WithHandovers([]Handover{h}) != recorded || recorded.Follows(ahead) != nil {
		t.Error("its close doesn't settle the handover")
	}
	moved := h.Close()
	moved.End++
	if m.Apply(4, 1, Command{Closes: []Close{moved}}).Follows(ahead) == nil {
		t.Error("a close at another end passes the invariants")
	}
}

func TestAnAbandonedEpochWithAPlanEndsOnAGuess(t *testing.T) {
	m, h := planned()
	m = m.Recover(Recovery{History: 9})
	m = m.Apply(m.Version+1, m.Term, Command{Closes: []Close{{Epoch: 1, End: 7, Replicas: oldReplicas, Confirmed: true}}})
	if s := m.Shards[0]; s.Open().Epoch <= h.Next.Epoch || len(s.Lost) == 0 || s.Planned != nil {
		t.Errorf("the shard is %+v, though a handover may have begun epoch %d", s, h.Next.Epoch)
	}
}
