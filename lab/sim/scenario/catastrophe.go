package scenario

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

// catastrophe destroys two disks at once, under load. That is beyond the
// promises, so only those about losses are checked. Also, an operator who
// recovers, confirms that, and accepts the loss, gets a cluster that is whole and serves again.
func (s *story) catastrophe() {
	s.Tracef("two disks are lost at once")
	for _, u := range s.users {
		u.appendMany()
	}
	s.Run(s.Between(0, 3*time.Millisecond))
	var checkArchive func()
	if s.Bucket != nil {
		checkArchive = s.GuardArchive()
	}
	// Replicas that restart without a proof can leave records out too. So far the checkers allow no loss, so none was acknowledged.
	leftOutBefore := slices.DeleteFunc(s.Others(s.retired...), func(n *sim.Node) bool { return !hasRecordsLeftOut(n) })
	s.WaiveLost()
	nodes := s.Others(s.retired...)
	s.Rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	for i, n := range nodes {
		if i < 2 {
			n.Wipe()
			// The founders may all be gone now, so the operator lists a survivor too.
			n.Join = append(slices.Clip(n.Join), nodes[2].Addr)
		} else if s.Chance(0.3) {
			n.Crash()
		}
	}
	s.Every(time.Second, func() {
		for _, n := range nodes {
			s.users[0].Admin(n, s.LossAccepted())
			if recovery := s.Map().UnconfirmedRecovery(); recovery != 0 {
				s.users[0].Admin(n, &api.Admin{ConfirmRecovery: recovery})
			}
			if (s.vouched || slices.Contains(leftOutBefore, n)) && hasRecordsLeftOut(n) {
				s.users[0].Admin(n, &api.Admin{ConfirmLeftOut: n.Status().MapVersion})
			}
		}
	})
	// The nodes must refuse this unless the quorum is lost.
	s.Every(3*time.Second, func() {
		if to, admin := s.Recovery(s.retired...); to != nil {
			s.Repeat(to, admin, 2*time.Second)
		}
	})
	s.Await("the cluster to be whole", func() error {
		for _, n := range nodes {
			if !n.Running() {
				return fmt.Errorf("%v is down", n)
			}
			// A node that has restarted around its drain or its removal is rightly reported.
			self, _ := s.Map().Member(n.ID())
			unexpected := func(p *api.Problem) bool {
				namesRetired := slices.ContainsFunc(s.retired, func(gone *sim.Node) bool { return strings.HasPrefix(p.Text, gone.Addr+" was removed") })
				return p.Kind != api.ProblemMemberChange.Name || self.State != shardmap.Draining && !namesRetired
			}
			if status := n.Status(); !status.Ready || status.RepairShards > 0 || slices.ContainsFunc(status.Findings, unexpected) {
				return fmt.Errorf("%v has %d to repair, and says %q", n, status.RepairShards, status.Problems)
			}
		}
		return nil
	})
	s.requireWrites()
	for shard := range record.ShardID(s.config.Shards) {
		s.users[0].Lookup(shard, sim.Service(s.NameIn(shard)), 0).Must()
		s.readWhatIsLeft(shard)
	}
	if checkArchive != nil {
		s.claimAfterCatastrophe()
		checkArchive()
	}
}

func hasRecordsLeftOut(n *sim.Node) bool {
	return n.Running() && slices.ContainsFunc(n.Status().Findings, func(p *api.Problem) bool { return p.Kind == api.ProblemRecordsLeftOut.Name })
}

// readWhatIsLeft shows the checkers every value that a shard had, and all of its log.
func (s *story) readWhatIsLeft(shard record.ShardID) {
	reader, asked := s.users[0], map[string]bool{}
	for _, e := range s.Log(shard) {
		if key := string(e.Record.Name()); e.Record.Kind() == record.CursorSaved && !asked[key] {
			asked[key] = true
			reader.Lookup(shard, &api.Filter{Kind: api.Filter_CURSOR, Name: key}, 0).Wait()
		}
	}
	end := reader.Lookup(shard, sim.Service(s.NameIn(shard)), 0).Must().Response.Next
	for from := uint64(0); from < end; {
		switch page := reader.Scan(shard, &api.Scan{Filter: &api.Filter{}, From: new(from)}).Wait(); page.Response.GetCode() {
		case api.Code_TRIMMED:
			from = page.Response.Horizon
		case api.Code_LOST:
			from = page.Response.Next
		default:
			from = page.Must().Response.Next
		}
	}
}
