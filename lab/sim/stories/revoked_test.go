package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// No node of a story checks a token at the door, so each acts like one that has yet to hear of a revocation.
const revokedAdmin, liveAdmin = 1, 2

func beginWithAdmins(t *testing.T, config sim.Config) *story { return begin(t, config).withAdmins() }

func (s *story) withAdmins() *story {
	s.ChangeTokens(access.Change{Create: &access.Token{Serial: revokedAdmin, Name: "revoked"}})
	s.ChangeTokens(access.Change{Create: &access.Token{Serial: liveAdmin, Name: "live"}})
	s.ChangeTokens(access.Change{Revoke: revokedAdmin})
	return s
}

// orderAs gives every node an order in the name of a token, and time to carry it out.
func (s *story) orderAs(token access.TokenID, order *api.Admin) {
	for _, n := range s.Nodes {
		s.DialWithToken(n, token, access.Tenant(token)).Send(&api.Request{Admin: order})
	}
	s.Run(time.Second)
}

func TestARevokedTokenChangesNoMember(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{Nodes: 5})
	target := s.Others(s.Voters()...)[0]
	s.orderAs(revokedAdmin, &api.Admin{Drain: target.Addr})
	s.expect(s.state(target) == shardmap.Active, "the node is %v", s.state(target))
	for _, n := range []*sim.Node{target, s.Leader()} {
		s.orderAs(revokedAdmin, &api.Admin{Remove: n.Addr})
		s.expect(len(s.Map().Members) == 5, "a node was removed")
	}

	// Raft has kept its voters too: it does without any one.
	s.Others(append(s.Others(s.Voters()...), s.Leader())...)[0].Crash()
	s.Run(time.Second)
	s.orderAs(liveAdmin, &api.Admin{Drain: target.Addr})
	s.expect(s.state(target) == shardmap.Draining, "a live token left the node %v", s.state(target))
}

func TestARevokedTokenGivesUpNoRecords(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{})
	s.WaiveLost()
	for _, event := range []string{"first", "second", "third"} {
		s.save(event)
		s.Run(time.Second)
	}
	for _, n := range s.Nodes {
		n.Disk.DamageRun(0, s.Epoch(0), 1)
	}
	s.resume(sim.Stream(orders), 0)
	s.untilSaid("is gone", "accept-loss")

	s.orderAs(revokedAdmin, s.LossAccepted())
	s.expect(len(s.Map().Shards[0].Lost) == 0, "the map has given up %v", s.Map().Shards[0].Lost)
	s.orderAs(liveAdmin, s.LossAccepted())
	s.expect(len(s.Map().Shards[0].Lost) == 1, "a live token gave up nothing")
}

func TestATokenThatWasRevokedOnLostDisksRebuildsNothing(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{})
	s.loseTheQuorum()
	s.untilSaid(noQuorum)
	s.Run(2 * time.Second)
	_, recovery := s.Recovery()
	s.orderAs(liveAdmin, recovery) // For all that the survivor knows, it is revoked too.
	s.expect(s.Map().Floor == 0 && len(s.Map().Tokens.Live) == 1, "the store was rebuilt")
	s.expect(s.repeat(s.Recovery()).Code == api.Code_OK, "the order fails with a certificate too")
}

func TestARevokedTokenVouchesForNoDisk(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{})
	conn := s.DialWithToken(s.Nodes[0], revokedAdmin, revokedAdmin)
	boot := conn.Send(&api.Request{Admin: &api.Admin{Status: true}}).Wait().Status.Boot
	s.expectCode(conn.Send(&api.Request{Admin: &api.Admin{VouchForBoot: boot}}), api.Code_DENIED)
}

// appendWhileCutOff revokes a token while a writer is cut off, has the token append there, and ends the cut.
func (s *story) appendWhileCutOff(writer *sim.Node) *api.Response {
	thief := s.DialWithToken(writer, liveAdmin, liveAdmin)
	s.Isolate(writer)
	s.Run(3 * time.Second) // The epoch store has a leader again, if it had lost that.
	s.ChangeTokens(access.Change{Revoke: liveAdmin}, writer)
	s.Run(2 * time.Second) // The client that revokes has stopped waiting for the writer.
	call := thief.Send(write(1, "stolen"))
	s.Run(100 * time.Millisecond)
	s.Heal()
	return call.Wait()
}

func TestARevokedTokenAppendsNothingAtAWriterThatWasCutOff(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{})
	answer := s.appendWhileCutOff(s.Writer(0))
	s.expect(answer.Code != api.Code_OK, "the revoked token's event was committed")
	s.end()
}

func TestARevokedTokenAppendsNothingAtAWriterThatCouldNotBeReplaced(t *testing.T) {
	s := beginApart(t, sim.Config{}).withAdmins()
	writer, _, down := s.cast()
	down.Crash()
	answer := s.appendWhileCutOff(writer)
	s.expect(answer.Code != api.Code_OK, "the revoked token's event was committed")
}

func TestARevokedTokenAppendsNothingAtAWriterThatThaws(t *testing.T) {
	s := beginApart(t, sim.Config{}).withAdmins()
	writer, _, down := s.cast()
	thief := s.DialWithToken(writer, liveAdmin, liveAdmin)
	down.Crash()
	writer.Pause()
	s.Isolate(writer) // So that the write comes before the news.
	s.ChangeTokens(access.Change{Revoke: liveAdmin}, writer)
	s.Run(2 * time.Second)
	call := thief.Send(write(1, "stolen"))
	s.Run(10 * time.Millisecond)
	s.Heal()
	writer.Resume()
	s.expect(call.Wait().Code != api.Code_OK, "the revoked token's event was committed")
}

func TestARevokedTokenAppendsNothingAtAConfirmedWriterWithAnOldMap(t *testing.T) {
	s := beginApart(t, sim.Config{}).withAdmins()
	s.WaiveLost() // The checker knows no token's producers.
	writer, _, _ := s.cast()
	epoch := s.Epoch(0)
	s.ChangeTokens(access.Change{Create: &access.Token{Serial: 3, Name: "kept"}})
	s.Drop(all(to(writer), func(m sim.Message) bool { return raft(m) || standings(m) || m.Map != nil }))
	s.ChangeTokens(access.Change{Revoke: liveAdmin}, writer)
	s.Run(2 * timing.Sweep)
	s.expect(s.Epoch(0) == epoch && writer.Map().Tokens.Find(liveAdmin) != nil, "the map has moved on")

	s.expectCode(s.DialWithToken(writer, liveAdmin, liveAdmin).Send(write(1, "stolen")), api.Code_DENIED)
	s.expectCode(s.DialWithToken(writer, 3, 3).Send(write(1, "kept")), api.Code_OK)
}

func TestARevokedTokenReadsNothingAtANodeThatThaws(t *testing.T) {
	s := beginApart(t, sim.Config{}).withAdmins()
	_, frozen, _ := s.cast()
	s.save("earlier")
	s.Run(time.Second)
	thief := s.DialWithToken(frozen, liveAdmin, liveAdmin)
	frozen.Pause()
	s.Isolate(frozen) // So that the read comes before the news.
	s.ChangeTokens(access.Change{Revoke: liveAdmin}, frozen)
	s.Run(2 * time.Second)
	call := thief.Send(&api.Request{Scan: &api.Scan{Filter: sim.Stream(orders), MaxStalenessUs: api.Micros(time.Hour)}})
	s.Run(10 * time.Millisecond)
	s.Heal()
	frozen.Resume()
	s.expect(len(call.Wait().Entries) == 0, "the revoked token read %v", payloads(call.Wait().Entries))
}

// Records and the map come by different lanes, so a node that thaws may get the records first.
func TestARevokedTokenReadsNothingLaterAtANodeWithAnOldMap(t *testing.T) {
	s := beginApart(t, sim.Config{}).withAdmins()
	writer, behind, _ := s.cast()
	epoch := s.Epoch(0)
	read := func(token access.TokenID) *api.Response {
		scan := &api.Scan{Filter: sim.Stream(orders), MaxStalenessUs: api.Micros(time.Hour)}
		return s.DialWithToken(writer, token, access.Tenant(token)).Send(&api.Request{To: behind.Addr, Scan: scan}).Wait()
	}
	s.ChangeTokens(access.Change{Create: &access.Token{Serial: 3, Name: "kept"}})
	s.Drop(all(to(behind), func(m sim.Message) bool { return raft(m) || standings(m) || m.Map != nil }))
	s.ChangeTokens(access.Change{Revoke: liveAdmin}, behind)
	s.save("secret")
	s.Run(100 * time.Millisecond)
	s.expect(s.Epoch(0) == epoch && behind.Map().Tokens.Find(liveAdmin) != nil, "the map has moved on")

	s.expectList(payloads(read(3).Entries), "secret")
	answer := read(liveAdmin)
	s.expect(answer.Code == api.Code_DENIED, "the revoked token got %v", answer)
}
