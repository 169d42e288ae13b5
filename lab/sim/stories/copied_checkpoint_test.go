package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// recoverBesideACopiedCheckpoint trims all but "summary". Of the two survivors, the replica
// doesn't know that this was committed. The other is a home, which has copied a checkpoint that has obeyed it.
// The home is absent for some time after the recovery.
func recoverBesideACopiedCheckpoint(t *testing.T, absence time.Duration) (s *story, trim record.Offset) {
	s = begin(t, sim.Config{Nodes: 4, PackRecords: 3})
	keepOnly := func(event string) record.Offset {
		return record.Offset(s.client.Trim(orders, s.client.Append(orders, event).Must().Response.Offset).Must().Response.Offset)
	}
	s.save("first")
	s.Run(time.Second)
	home := s.NodeOf(s.Map().Shards[0].Homes[1])
	s.Isolate(home)
	s.until(func() bool { return len(s.Replicas(0)) == 3 && !slices.Contains(s.Replicas(0), home) })
	s.save("second")
	keepOnly("third") // Its purge makes the home's own checkpoint useless.
	s.RunUntil(5*time.Minute, func() bool { return s.Map().Shards[0].Purged > s.Map().Shards[0].Open().Start })

	votes := func(n *sim.Node) bool {
		member, _ := s.Map().MemberAt(n.Addr)
		return member.Voter
	}
	survivor, second, third := s.cast()
	for !votes(second) || !votes(third) {
		survivor, second, third = second, third, survivor
	}
	s.Heal()
	s.Drop(func(m sim.Message) bool { // The map learns of no more commits.
		m.Raft = nil
		return false
	})
	tooEarly := s.Drop(all(to(home), fetched))
	trim = keepOnly("summary")
	tooEarly.Discard()
	s.until(func() bool { return home.Disk.IntactCheckpoint(0) > trim })
	survivor.Crash()
	s.expect(survivor.Disk.IntactCheckpoint(0) <= trim && s.Map().Shards[0].Committed() <= trim, "the replica or the map knows of the commit")

	s.WaiveLost()
	replaceDisks(second, third)
	survivor.Start()
	s.Heal()
	s.untilSaid(noQuorum)
	if absence == 0 {
		s.recover()
	} else {
		held := s.Drop(sealAnswers)
		s.recover()
		s.until(func() bool { return len(s.Voters()) == 3 && len(s.Map().Members) == 4 })
		s.Isolate(home)
		s.Run(2 * time.Second)
		held.Discard()
		s.Run(absence)
		s.untilSaid("waiting for " + home.Addr)
		s.Heal()
	}
	s.Settle()
	return s, trim
}

func TestARecoveryBesideACopiedCheckpointKeepsWhatTheTrimLeft(t *testing.T) {
	s, trim := recoverBesideACopiedCheckpoint(t, 0)
	page := s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), From: new(uint64(trim - 1)), IncludeUnsure: true}).Must().Response
	s.expect(slices.Contains(payloads(page.Entries), "summary"), "a read gives %v", page)
}

func TestATrimThatACopiedCheckpointHasObeyedIsEitherSureOrVoid(t *testing.T) {
	for name, absence := range map[string]time.Duration{"the home answers": 0, "the home is cut off at first": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			s, trim := recoverBesideACopiedCheckpoint(t, absence)
			horizon := record.Offset(s.Dial(s.Writer(0)).Send(&api.Request{Scan: &api.Scan{Filter: sim.Stream(orders)}}).Wait().Horizon)
			s.expect(horizon < trim-1 || !s.Map().Shards[0].Unsure.Has(trim), "an unsure trim has removed the events below %d", horizon)
		})
	}
}
