package stories

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

func askStatus() *api.Request { return &api.Request{Admin: &api.Admin{Status: true}} }

// accepts reports whether a node gives a token its status. One that knows of a revocation has closed its door.
func (s *story) accepts(n *sim.Node, token access.TokenID) bool {
	return !s.pingAbout(n, uint64(token)).TokenRevoked &&
		s.DialWithToken(n, token, access.Tenant(token)).Send(askStatus()).Wait().Code == api.Code_OK
}

// enforces reports whether any of the nodes would let a client's revocation return.
func enforces(spent uint64, nodes ...*sim.Node) bool {
	return slices.ContainsFunc(nodes, func(n *sim.Node) bool { return n.Running() && n.EnforcedRevocations() >= spent })
}

func TestNoNodeAcceptsATokenOnceItsRevocationIsEnforcedUnderAnyCuts(t *testing.T) {
	var enforced, lapsed atomic.Int64
	t.Cleanup(func() {
		if enforced.Load() < 10 || lapsed.Load() < 5 {
			t.Errorf("only %d revocations were enforced, and %d nodes missed one", enforced.Load(), lapsed.Load())
		}
	})
	for round := range 60 {
		t.Run(fmt.Sprint(round), func(t *testing.T) {
			s := beginWithAdmins(t, sim.Config{Nodes: 3 + round%5, Drift: 400})
			s.Run(time.Duration(1000+7*round) * time.Millisecond)
			// While the revocation is on its way, one link in two is cut, or the cluster splits, or both.
			s.ProposeTokens(access.Change{Revoke: liveAdmin})
			s.Run(time.Duration(round%4) * 500 * time.Microsecond)
			pattern := uint64(round+1) * 0x9e3779b97f4a7c15
			for i, a := range s.Nodes {
				for j, b := range s.Nodes {
					if pattern>>(7*i+j)&1 == 1 && round%3 != 0 || round%2 == 1 && pattern>>(50+i)&1 != pattern>>(50+j)&1 {
						s.Drop(all(from(a), to(b)))
					}
				}
			}
			if !s.Try(5*time.Second, func() bool { return enforces(2, s.Nodes...) }) {
				return
			}
			enforced.Add(1)
			for _, n := range s.Nodes {
				s.expect(!s.accepts(n, liveAdmin), "%v accepts the token", n)
				if !s.pingAbout(n, liveAdmin).TokenRevoked {
					lapsed.Add(1)
				}
			}
		})
	}
}

func TestARevocationIsEnforcedAtOnceIfEveryNodeAnswers(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{Nodes: 7})
	s.ChangeTokens(access.Change{Revoke: liveAdmin})
	s.RunUntil(3*timing.TokenQuestionGap, func() bool {
		return !slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return !enforces(2, n) })
	})
}

func TestARevocationWaitsOutTheLeaseOfReplicasThatAreCutOff(t *testing.T) {
	s := beginApart(t, sim.Config{}).withAdmins()
	writer, follower, _ := s.cast()
	s.Run(time.Second)
	thief := s.DialWithToken(writer, liveAdmin, liveAdmin)
	watch := thief.Send(&api.Request{Subscribe: &api.Subscribe{Filter: sim.Stream(orders), Credit: 1 << 20}})
	watch.Wait()
	s.Isolate(writer, follower)
	s.ChangeTokens(access.Change{Revoke: liveAdmin}, writer, follower)
	s.RunUntil(timing.RevocationWait+timing.TokenTrust, func() bool { return enforces(2, s.Nodes...) })

	seen := len(watch.Answers)
	s.expectCode(thief.Send(write(1, "stolen")), api.Code_RETRY)
	s.expectCode(s.Dial(writer).Send(write(2, "by a certificate")), api.Code_OK)
	s.Run(2 * api.ProgressInterval)
	s.expect(len(watch.Answers) == seen, "the revoked token got %v", watch.Answers[seen:])
}

func TestARevocationIsNotEnforcedWhileMostMembersMissIt(t *testing.T) {
	s := beginApart(t, sim.Config{}).withAdmins()
	s.Run(time.Second)
	larger := s.Others(s.Voters()[:2]...)
	s.revokeDuringCut(larger...)
	s.Run(3 * timing.RevocationWait)
	s.expect(s.accepts(s.Writer(0), liveAdmin), "most members, which can talk, refuse a token that is good for all they know")
	s.expect(!enforces(2, s.Nodes...), "the revocation counts as enforced")
	s.Heal()
	s.RunUntil(sim.Patience, func() bool { return enforces(2, s.Nodes...) })
	s.expect(!s.accepts(s.Writer(0), liveAdmin), "the writer still accepts the token")
}

func TestGoodTokensWorkWithMostVotersOrMostMembersOrOneNodeThatHasThem(t *testing.T) {
	for name, cut := range map[string]func(s *story) *sim.Node{
		"most voters": func(s *story) *sim.Node {
			s.Isolate(s.Voters()[:2]...)
			return s.Voters()[0]
		},
		"most members": func(s *story) *sim.Node {
			s.Isolate(s.Voters()[:2]...)
			return s.Writer(0)
		},
		"one node": func(s *story) *sim.Node {
			writer, follower, _ := s.cast()
			s.Drop(all(from(writer), to(s.Others(follower)...)))
			return writer
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := beginApart(t, sim.Config{}).withAdmins()
			s.Run(time.Second)
			n := cut(s)
			for range 100 {
				s.Run(50 * time.Millisecond)
				s.expect(s.accepts(n, liveAdmin), "%v refuses a good token", n)
			}
		})
	}
}

func TestAGoodTokenWorksAgainAsSoonAsItsNodeIsBackInTouch(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{})
	n := s.Nodes[0]
	s.Isolate(n)
	s.Run(timing.TokenTrust + timing.Tick)
	s.expect(!s.accepts(n, liveAdmin), "its lease has not lapsed")
	s.Heal()
	s.Run(timing.TokenQuestionGap + 5*timing.Tick)
	s.expect(s.accepts(n, liveAdmin), "it still refuses the token")
}

// The voter knew of the revocation, which helped to establish it. Then it forgets, and joins a node that never knew.
func TestAVoterOnAnOldDiskRenewsNoLease(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{})
	s.Run(time.Second)
	unaware, forgetful := s.Others(s.Leader())[0], s.Others(s.Leader())[1]
	old := forgetful.Disk.Clone()
	s.revokeDuringCut(unaware)
	s.until(func() bool { return enforces(2, s.Nodes...) })
	forgetful.Crash()
	forgetful.Disk = old
	s.Heal()
	s.Isolate(unaware, forgetful)
	forgetful.Start()
	s.Run(3 * time.Second)
	s.expect(!s.accepts(unaware, liveAdmin), "the revoked token works again")
}

// The shard's replicas can all talk, but they refuse the holder's renewals.
func TestANodeThatAcceptsNoTokenSendsCallersAwayAndKeepsTheirLeases(t *testing.T) {
	s := beginApart(t, sim.Config{}).withAdmins()
	s.WaiveLost() // The checker knows no token's producers.
	s.Run(10 * time.Second)
	writer, _, _ := s.cast()
	holder := s.DialWithToken(writer, liveAdmin, liveAdmin)
	registration := write(1, "")
	registration.Write.Name, registration.Write.Events = billing, nil
	registration.Write.Register = &api.Instance{Service: billing, Instance: "a", TtlMs: 1000}
	incarnation := holder.Send(registration).Wait().Offset + 1
	renew := func() api.Code {
		s.Run(300 * time.Millisecond)
		return holder.Send(&api.Request{Renew: &api.Renew{Service: billing, Instance: "a", Incarnation: incarnation}}).Wait().Code
	}
	s.Isolate(s.Voters()...)
	var code api.Code
	for range 100 {
		code = renew()
	}
	s.expect(code == api.Code_RETRY && writer.Reach().Unfit, "the renewal got %v, and the node's reach is %+v", code, writer.Reach())
	s.Heal()
	s.until(func() bool { return writer.Reach().Whole() })
	s.expect(renew() == api.Code_OK && writer.Applied(0) == 1, "the lease was lost or marked")
}

func TestMembersThatAreCutOffWhileTheClusterGrowsMissNoRevocation(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{Nodes: 5})
	s.Run(time.Second)
	larger := s.Others(s.Voters()[:2]...)
	s.revokeDuringCut(larger...)
	s.AddNode()
	s.Isolate(larger...)
	s.until(func() bool { return len(s.Map().Members) == 6 })
	s.Run(3 * timing.RevocationWait)
	s.expect(s.accepts(larger[0], liveAdmin) && !enforces(2, s.Nodes...), "the revocation counts as enforced")
}

func TestARevocationDoesWithoutTheOldestMembersOfAClusterThatHasGrown(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{})
	s.Run(time.Second)
	s.AddNode()
	s.AddNode()
	s.Run(5 * time.Second)
	for _, n := range s.Nodes[:2] {
		n.Crash()
		s.until(func() bool { return !slices.Contains(s.Voters(), n) && len(s.Voters()) == 3 })
	}
	s.ChangeTokens(access.Change{Revoke: liveAdmin})
	s.RunUntil(timing.RevocationWait+timing.TokenTrust, func() bool { return enforces(2, s.Nodes...) })
}

// It has no lease on tokens yet, but nor can any holder have been renewing through it.
func TestANodeThatStartsOrJoinsHoldsNoLease(t *testing.T) {
	for name, start := range map[string]func(*story, *sim.Node){
		"restarts": func(_ *story, stopped *sim.Node) { stopped.Start() },
		"joins":    func(s *story, _ *sim.Node) { s.AddNode() },
	} {
		t.Run(name, func(t *testing.T) {
			s := beginWithAdmins(t, sim.Config{Nodes: 5})
			stopped := s.Others(s.Replicas(0)...)[0]
			stopped.Stop()
			s.Run(10 * time.Second)
			s.client.Register(billing, "dead", time.Second).Must()
			// The stopped node's absence holds the lease from 500 ms on, and would rightly earn it a grace from 800.
			s.Run(600 * time.Millisecond)
			late := s.Hold(tokenAnswers)
			start(s, stopped)
			s.Run(500 * time.Millisecond)
			late.Release()
			s.Run(time.Second) // It expires after 1.75 s if no node starts, and after 4.4 s if it is held.
			s.expect(s.countExpiries() == 1, "the lease was held")
		})
	}
}

// The cut comes before the epoch store's leader has seen who knows of which members.
func TestMembersThatAreCutOffJustAfterTheFirstTokenMissNoRevocation(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	larger := s.Others(s.Leader(), slices.DeleteFunc(s.Voters(), func(n *sim.Node) bool { return n == s.Leader() })[0])
	s.Drop(func(m sim.Message) bool { // Heartbeats would tell the leader which map they have.
		if slices.Contains(larger, m.From) && m.To == s.Leader() {
			m.Heartbeat = nil
		}
		return false
	})
	s.ProposeTokens(access.Change{Create: &access.Token{Serial: revokedAdmin, Name: "revoked"}})
	s.ProposeTokens(access.Change{Create: &access.Token{Serial: liveAdmin, Name: "live"}})
	s.ProposeTokens(access.Change{Revoke: revokedAdmin})
	s.until(func() bool {
		return !slices.ContainsFunc(larger, func(n *sim.Node) bool { return n.Map().Tokens.Spent() == 0 })
	})
	s.Run(2 * timing.Tick) // A real node asks the voters from its start, and one here only once there is a token.
	s.revokeDuringCut(larger...)
	s.AddNode()
	s.Isolate(larger...)
	s.until(func() bool { return len(s.Map().Members) == 6 })
	s.Run(3 * timing.RevocationWait)
	s.expect(s.accepts(larger[0], liveAdmin) && !enforces(2, s.Nodes...), "the revocation counts as enforced")
}

// A node hears of the revocation from the others' questions, while its map still lacks a member that misses it.
func TestANodeWithAnOldMapEnforcesNoRevocation(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{})
	s.Run(time.Second)
	behind := s.Others(s.Leader())[0]
	s.Drop(all(to(behind), func(m sim.Message) bool { return raft(m) || standings(m) }))
	newcomer := s.AddNode()
	s.Run(3 * time.Second)
	s.expect(s.accepts(newcomer, liveAdmin) && len(behind.Map().Members) == 3, "the story is not staged")
	s.Isolate(newcomer)
	s.ChangeTokens(access.Change{Revoke: liveAdmin}, newcomer, behind)
	s.until(func() bool { return enforces(2, s.Nodes...) })
	s.expect(s.pingAbout(behind, liveAdmin).TokenRevoked, "the node with the old map has not heard of the revocation")
	s.expect(!s.accepts(newcomer, liveAdmin), "the newcomer accepts the token")
}
