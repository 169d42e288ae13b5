package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/lab/sim"
)

// These tokens have one tenant. Both may write a group's name, and only the first may read its streams.
const auditorsToken, siblingToken, auditorsTenant = 1, 2, 1

// A memberStory has a group with one member, which auditorsToken has made with producer 1.
type memberStory struct {
	*story
	member *api.Instance
}

func beginWithMember(t *testing.T) memberStory {
	s := memberStory{story: begin(t, sim.Config{Shards: 8})}
	s.WaiveLost() // The checkers know nothing of tokens.
	name := "app/auditors"
	for s.Writer(s.ShardOf(name)) == s.Writer(s.ShardOf(api.MembersOf(name))) { // It would have the definition at hand.
		name += "2"
	}
	group := s.client.DefineGroup(api.OpCreateGroup, &api.GroupDefinition{Name: name, Streams: "secret/"})
	app := []string{"app/"}
	s.ChangeTokens(access.Change{Create: &access.Token{Serial: auditorsToken, Name: "auditor", Rights: access.Rights{Read: []string{"app/", "secret/"}, Write: app}}})
	s.ChangeTokens(access.Change{Create: &access.Token{Serial: siblingToken, Name: "writer", Sponsor: auditorsTenant, Rights: access.Rights{Read: app, Write: app}}})
	s.member = &api.Instance{Service: api.MembersOf(group.Name), Instance: "a"}
	in := &api.Instance{Service: s.member.Service, Instance: "a", TtlMs: 600_000, Meta: map[string]string{api.GenerationKey: fmt.Sprint(group.Generation)}}
	joined := s.ask(auditorsToken, s.change(1, &api.Write{Register: in}))
	s.expect(joined.Code == api.Code_OK, "the join got %v", joined)
	s.member.Incarnation = joined.Offset + 1
	return s
}

// change returns a write of producer 1, whichever token sends it.
func (s memberStory) change(sequence uint64, w *api.Write) *api.Request {
	w.Name, w.Producer, w.Sequence, w.Floor = s.member.Service, 1, sequence, sequence
	return &api.Request{Write: w}
}

func (s memberStory) renewal() *api.Request {
	return &api.Request{Renew: &api.Renew{Service: s.member.Service, Instance: s.member.Instance, Incarnation: s.member.Incarnation}}
}

func (s memberStory) ask(token access.TokenID, r *api.Request) (answer *api.Response) {
	shard := s.ShardOf(s.member.Service)
	s.until(func() bool {
		r.Shard = uint32(shard)
		answer = s.DialWithToken(s.Writer(shard), token, auditorsTenant).Send(r).Wait()
		return answer.Code != api.Code_RETRY
	})
	return answer
}

// restartWithoutTheDefinition restarts the members' writer, and keeps the definition from it until deliver is called.
func (s memberStory) restartWithoutTheDefinition() (deliver func()) {
	shard := s.ShardOf(s.member.Service)
	home := s.Writer(shard)
	definitions := s.Drop(func(m sim.Message) bool {
		if m.To == home {
			m.Batches = nil
		}
		return false
	})
	home.Restart()
	s.Run(time.Second)
	s.until(func() bool { return s.Writer(shard) == home })
	return definitions.Discard
}

func TestANewWriterLetsNoTokenTouchAMemberWithoutTheRightToItsStreams(t *testing.T) {
	for way, touch := range map[string]func(memberStory) *api.Request{
		"renewal":        memberStory.renewal,
		"deregistration": func(s memberStory) *api.Request { return s.change(1, &api.Write{Deregister: s.member}) },
		"update":         func(s memberStory) *api.Request { return s.change(1, &api.Write{Update: s.member}) },
		"replacement": func(s memberStory) *api.Request {
			return s.change(1, &api.Write{Register: &api.Instance{Service: s.member.Service, Instance: s.member.Instance, TtlMs: 1000}})
		},
	} {
		t.Run(way, func(t *testing.T) {
			s := beginWithMember(t)
			code := s.ask(siblingToken, touch(s)).Code
			s.expect(code == api.Code_DENIED, "the writer that has the definition answered %v", code)
			s.After(time.Second, s.restartWithoutTheDefinition()) // So a writer that waits for the definition passes.
			code = s.ask(siblingToken, touch(s)).Code
			s.expect(code == api.Code_DENIED, "the new writer answered %v", code)
		})
	}
}

func TestAMemberRenewsAndLeavesAtAWriterThatLacksTheDefinition(t *testing.T) {
	s := beginWithMember(t)
	s.restartWithoutTheDefinition()
	for _, r := range []*api.Request{s.renewal(), s.change(2, &api.Write{Deregister: s.member})} {
		code := s.ask(auditorsToken, r).Code
		s.expect(code == api.Code_OK, "%v got %v", r, code)
	}
}

// The successor of a rotated token may read the streams, but only the definition shows that.
func TestAnotherTokenWithTheRightRenewsAMemberOnceTheDefinitionIsThere(t *testing.T) {
	const successor = siblingToken + 1
	s := beginWithMember(t)
	rights := s.Map().Tokens.Find(auditorsToken).Rights
	s.ChangeTokens(access.Change{Create: &access.Token{Serial: successor, Name: "successor", Sponsor: auditorsTenant, Rights: rights}})
	s.ChangeTokens(access.Change{Revoke: auditorsToken, Descendants: access.KeepDescendants})
	s.After(time.Second, s.restartWithoutTheDefinition())
	code := s.ask(successor, s.renewal()).Code
	s.expect(code == api.Code_OK, "the renewal got %v", code)
}
