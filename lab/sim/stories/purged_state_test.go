package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// removalsOfDoomed take all the events of the stream "doomed".
var removalsOfDoomed = map[string]func(*story){
	"a deletion": func(s *story) { s.client.Delete("doomed", nil).Must() },
	"a retention": func(s *story) {
		s.client.Append("other", "puts the checkpoints beyond what the map knows").Must()
		s.SetNamespace(&api.SetNamespaceRequest{Prefix: "doo", Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 5000}, Confirm: true})
	},
}

// recoverWithoutAHome recovers five nodes from one that has no copy of the shard, and knows nothing of a removal that the others
// have purged. If spare is set, the last home stops before that removal. It returns the nodes that were given up, the homes first.
func recoverWithoutAHome(t *testing.T, remove func(*story), spare bool) (s *story, lost []*sim.Node, kept []string) {
	s = begin(t, sim.Config{Nodes: 5, Retention: 24 * time.Hour})
	s.Run(5 * time.Second)
	homes := s.Replicas(0)
	others := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *sim.Node) bool { return slices.Contains(homes, n) })
	var doomed record.Offset
	for range 50 {
		s.client.Append("doomed", s.client.Unique(), s.client.Unique()).Must()
		doomed = s.Writer(0).Applied(0) - 1
		kept = append(kept, s.client.Unique())
		s.save(kept[len(kept)-1])
	}
	s.Run(5 * time.Second)
	s.WaivePromises()
	survivor, purging := others[len(others)-1], homes
	survivor.Kill()
	if spare {
		purging = homes[:2]
		homes[2].Kill()
	}
	remove(s)
	s.until(func() bool {
		return !slices.ContainsFunc(purging, func(n *sim.Node) bool { return n.Disk.HasEvent(0, "doomed", doomed+1) })
	})
	s.Run(time.Second)
	lost = slices.Concat(homes, others[:1])
	for _, n := range lost {
		if n.Running() {
			n.Kill()
		}
	}
	survivor.Start()
	s.Run(3 * time.Second)
	s.recover(lost...)
	return s, lost, kept
}

func TestAShardServesFromPutBackDisksThatPurgedWhatTheMapKnowsNothingOf(t *testing.T) {
	for name, remove := range removalsOfDoomed {
		t.Run(name, func(t *testing.T) {
			s, lost, kept := recoverWithoutAHome(t, remove, false)
			putBack(lost...)
			s.Run(30 * time.Second)
			s.untilSaid("every copy", "accept-loss")
			s.acceptLoss()
			s.Settle()
			for range 2 {
				entries, _ := s.readPastLosses(orders, true)
				s.expectList(payloads(entries), kept...)
				s.expect(s.Map().Doubts().State != 0, "the state is not in doubt")
				s.restartEach()
			}
		})
	}
}

func TestNoPurgedRecordIsGivenUpWhileAMemberHasIt(t *testing.T) {
	s, lost, kept := recoverWithoutAHome(t, removalsOfDoomed["a deletion"], true)
	putBack(lost[0], lost[1], lost[3])
	s.Run(30 * time.Second)
	s.untilSaid("every copy", "accept-loss")
	accept := s.LossAccepted()
	putBack(lost[2])
	for range 30 {
		s.Run(time.Second)
		for _, n := range s.Nodes {
			s.client.Admin(n, accept)
		}
	}
	s.Settle()
	s.expect(!s.Map().Shards[0].Lost.Has(0), "the first record has been given up")
	entries, _ := s.readPastLosses("doomed", true)
	s.expect(len(entries) == 100, "%d of the deleted stream's events are back", len(entries))
	entries, _ = s.readPastLosses(orders, true)
	s.expectList(payloads(entries), kept...)
}
