package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
)

// revokeDuringCut has some nodes miss a revocation, and runs for as long as the client that revokes waits for one.
func (s *story) revokeDuringCut(cutOff ...*sim.Node) {
	s.Isolate(cutOff...)
	s.until(func() bool { return s.Leader() != nil && !slices.Contains(cutOff, s.Leader()) })
	s.ChangeTokens(access.Change{Revoke: liveAdmin}, cutOff...)
	s.Run(2 * time.Second)
}

func staleLookup() *api.Request {
	return &api.Request{Lookup: &api.Lookup{Filter: sim.Service(billing), MaxStalenessUs: api.Micros(time.Hour)}}
}

func (s *story) pingAbout(n *sim.Node, serial uint64) *api.Response {
	return s.Dial(n).Send(&api.Request{Ping: true, TokenSerial: &serial}).Wait()
}

func TestARevokedTokenReadsNothingAtANodeThatIsCutOff(t *testing.T) {
	for i := range 3 { // One writes the shard, and one leads the epoch store.
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			s := beginWithAdmins(t, sim.Config{})
			n := s.Nodes[i]
			thief := s.DialWithToken(n, liveAdmin, liveAdmin)
			watch := thief.Send(&api.Request{Subscribe: &api.Subscribe{Filter: sim.Stream(orders), Credit: 1}})
			id := watch.Wait().Id
			s.save("first", "second")
			s.Run(time.Second)
			s.revokeDuringCut(n)
			seen := len(watch.Answers)

			thief.Credit(id, 1<<20)
			s.expectCode(thief.Send(staleScan()), api.Code_RETRY)
			s.expectCode(thief.Send(staleLookup()), api.Code_RETRY)
			for _, answer := range watch.Answers[seen:] {
				s.expectList(payloads(answer.Entries))
			}
			s.expectList(payloads(s.Dial(n).Send(staleScan()).Wait().Entries), "first", "second")
		})
	}
}

// It takes longer than a revocation waits to miss the epoch store.
func TestARevokedTokenReadsNothingAtAPatientNodeThatIsCutOff(t *testing.T) {
	s := beginApart(t, sim.Config{Tuning: node.Tuning{Suspicion: time.Second}}).withAdmins()
	_, n, _ := s.cast()
	thief := s.DialWithToken(n, liveAdmin, liveAdmin)
	s.save("earlier")
	s.Run(time.Second)
	s.expectList(payloads(thief.Send(staleScan()).Wait().Entries), "earlier")
	s.revokeDuringCut(n)
	s.expectCode(thief.Send(staleScan()), api.Code_RETRY)
}

func TestAGoodTokensWatchGoesOnAfterItsNodeWasCutOff(t *testing.T) {
	s := beginApart(t, sim.Config{}).withAdmins()
	_, n, down := s.cast()
	conn := s.DialWithToken(n, liveAdmin, liveAdmin)
	watch := conn.Send(&api.Request{Subscribe: &api.Subscribe{Filter: sim.Stream(orders), Credit: 1}})
	id := watch.Wait().Id
	s.save("first", "second")
	s.Run(time.Second)
	for _, voter := range s.Voters()[:2] { // So that the node stays a replica.
		voter.Crash()
	}
	s.Isolate(n, down)
	s.Run(3 * time.Second)
	conn.Credit(id, 1<<20)
	s.Run(3 * time.Second)
	s.Heal()
	s.Run(2 * time.Second)
	var got []string
	for _, answer := range watch.Answers {
		got = append(got, payloads(answer.Entries)...)
	}
	s.expectList(got, "first", "second")
}

func TestATokenReadsAShardWithoutAQuorumAtANodeThatReachesTheEpochStore(t *testing.T) {
	s := beginApart(t, sim.Config{}).withAdmins()
	writer, n, other := s.cast()
	s.save("earlier")
	s.Run(time.Second)
	writer.Crash()
	other.Crash()
	s.Run(5 * time.Second)
	s.expectList(payloads(s.DialWithToken(n, liveAdmin, liveAdmin).Send(staleScan()).Wait().Entries), "earlier")
}

func TestARevokedTokenReadsNothingAtReplicasThatAreCutOffTogether(t *testing.T) {
	s := beginApart(t, sim.Config{}).withAdmins()
	writer, follower, _ := s.cast()
	s.save("earlier")
	thief := s.DialWithToken(writer, liveAdmin, liveAdmin)
	s.revokeDuringCut(writer, follower)
	entries := thief.Send(staleScan()).Wait().Entries
	s.expect(len(entries) == 0, "the revoked token read %v", payloads(entries))
}

func TestARevokedTokenGetsNoStatusFromANodeThatIsCutOff(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{})
	thief := s.DialWithToken(s.Nodes[0], liveAdmin, liveAdmin)
	s.revokeDuringCut(s.Nodes[0])
	s.expect(thief.Send(&api.Request{Admin: &api.Admin{Status: true}}).Wait().Status == nil, "the revoked token got the status")
}

// A client that reaches neither replica confirms a revocation on that word, which any node on their side may forward.
func TestAWriterThatMissesARevocationSaysSoThoughItHearsMostNodes(t *testing.T) {
	s := beginApart(t, sim.Config{}).withAdmins()
	writer := s.Writer(0)
	thief := s.DialWithToken(writer, liveAdmin, liveAdmin)
	s.revokeDuringCut(s.Others(s.Voters()[:2]...)...)
	takes := thief.Send(staleScan()).Wait().Code == api.Code_OK
	pong := s.pingAbout(writer, liveAdmin)
	s.expect(!pong.TokenRevoked || !takes, "the writer takes the token, and says that it is revoked")
	s.expect(!pong.CutOff, "the writer sends other clients away, though its shards work")
	s.Heal()
	s.Run(2 * time.Second)
	s.expect(s.pingAbout(writer, liveAdmin).TokenRevoked, "the writer still holds up revocations")
}

func TestANodeWithoutAMapAnswersAPing(t *testing.T) {
	s := begin(t, sim.Config{Unfounded: true})
	s.Nodes[0].Start()
	s.Run(time.Second)
	s.expect(!s.pingAbout(s.Nodes[0], liveAdmin).TokenRevoked, "it claims to know of a revocation")
}

// A client whose calls to the absent nodes are refused pings the writer this soon.
func TestAWriterThatMissesARevocationSaysSoRightAfterTheSplit(t *testing.T) {
	s := beginApart(t, sim.Config{Tuning: node.Tuning{Suspicion: time.Second}}).withAdmins()
	writer, leader := s.Writer(0), s.Leader()
	thief := s.DialWithToken(writer, liveAdmin, liveAdmin)
	voter := slices.DeleteFunc(s.Voters(), func(n *sim.Node) bool { return n == leader })[0]
	larger := s.Others(leader, voter)
	s.Isolate(larger...)
	s.ChangeTokens(access.Change{Revoke: liveAdmin}, larger...)
	s.Run(100 * time.Millisecond)
	pong := s.pingAbout(writer, liveAdmin)
	takes := thief.Send(staleScan()).Wait().Code == api.Code_OK
	s.expect(!pong.TokenRevoked || !takes, "the writer takes the token, and says that it is revoked")
}

// A map that it has yet to get may have the token, and lack its revocation.
func TestAWriterCallsNoTokenRevokedThatItHasNotHeardOf(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{})
	for serial, want := range []bool{0: false, revokedAdmin: true, liveAdmin: false, liveAdmin + 1: false} {
		s.expect(s.pingAbout(s.Writer(0), uint64(serial)).TokenRevoked == want, "whether token %d is revoked should be %v", serial, want)
	}
}
