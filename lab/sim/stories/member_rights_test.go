package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/lab/sim"
)

func TestANewWriterLetsNoTokenTouchAMemberWithoutTheRightToItsStreams(t *testing.T) {
	const tenant, auditor, writer = 1, 1, 2
	change := func(producer uint64, w *api.Write) *api.Request {
		w.Producer, w.Sequence, w.Floor = producer, 1, 1
		return &api.Request{Write: w}
	}
	for way, touch := range map[string]func(*api.Instance) *api.Request{
		"renewal": func(in *api.Instance) *api.Request {
			return &api.Request{Renew: &api.Renew{Service: in.Service, Instance: in.Instance, Incarnation: in.Incarnation}}
		},
		"deregistration": func(in *api.Instance) *api.Request { return change(2, &api.Write{Name: in.Service, Deregister: in}) },
	} {
		t.Run(way, func(t *testing.T) {
			if knownbug.Expect(t, "new-writer-lets-a-sibling-token-touch-a-member", `the new writer answered OK`) {
				return
			}
			s := begin(t, sim.Config{Shards: 8})
			s.WaivePromises() // The checkers know nothing of tokens.
			name := "app/auditors"
			for s.Writer(s.ShardOf(name)) == s.Writer(s.ShardOf(api.MembersOf(name))) { // It would have the definition at hand.
				name += "2"
			}
			group := s.client.DefineGroup(api.OpCreateGroup, &api.GroupDefinition{Name: name, Streams: "secret/"})
			app, shard := []string{"app/"}, s.ShardOf(api.MembersOf(group.Name))
			s.ChangeTokens(access.Change{Create: &access.Token{Serial: auditor, Name: "auditor", Rights: access.Rights{Read: []string{"app/", "secret/"}, Write: app}}})
			s.ChangeTokens(access.Change{Create: &access.Token{Serial: writer, Name: "writer", Sponsor: tenant, Rights: access.Rights{Read: app, Write: app}}})
			ask := func(token access.TokenID, r *api.Request) (answer *api.Response) {
				s.until(func() bool {
					r.Shard = uint32(shard)
					answer = s.DialWithToken(s.Writer(shard), token, tenant).Send(r).Wait()
					return answer.Code != api.Code_RETRY
				})
				return answer
			}
			in := &api.Instance{Service: api.MembersOf(group.Name), Instance: "a", TtlMs: 600_000, Meta: map[string]string{api.GenerationKey: fmt.Sprint(group.Generation)}}
			joined := ask(auditor, change(1, &api.Write{Name: in.Service, Register: in}))
			s.expect(joined.Code == api.Code_OK, "the join got %v", joined)
			member := &api.Instance{Service: in.Service, Instance: in.Instance, Incarnation: joined.Offset + 1}
			code := ask(writer, touch(member)).Code
			s.expect(code == api.Code_DENIED, "the writer that has the definition answered %v", code)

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
			s.After(time.Second, definitions.Discard) // So a writer that waits for the definition passes.
			code = ask(writer, touch(member)).Code
			s.expect(code == api.Code_DENIED, "the new writer answered %v", code)
		})
	}
}
