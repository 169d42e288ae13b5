package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/lab/sim"
)

// A crowdStory has two tenants with a prefix each, and one shard.
type crowdStory struct {
	*story
	busy *sim.Conn
}

// moreThanANodeLooksFor is more than dispatch.maxUnknownGroups.
const moreThanANodeLooksFor = 1200

func beginWithTwoPrefixes(t *testing.T) crowdStory {
	s := begin(t, sim.Config{})
	s.WaivePromises() // The checkers know nothing of tokens.
	for i, prefix := range []string{"busy/", "quiet/"} {
		rights := access.Rights{Read: []string{prefix}, Write: []string{prefix}}
		s.ChangeTokens(access.Change{Create: &access.Token{Serial: busyTenant + access.TokenID(i), Name: prefix, Rights: rights}})
	}
	return crowdStory{s, s.DialWithToken(s.Writer(0), busyTenant, busyTenant)}
}

func (s crowdStory) join(g *api.GroupDefinition) *api.Request {
	r := write(s.Rand.Uint64()|1, "")
	in := &api.Instance{Service: api.MembersOf(g.Name), Instance: "a", TtlMs: 600_000, Meta: map[string]string{api.GenerationKey: fmt.Sprint(g.Generation)}}
	r.Write.Name, r.Write.Events, r.Write.Register = in.Service, nil, in
	return r
}

func (s crowdStory) seat(g *api.GroupDefinition) *api.Request {
	ref := &api.GroupRef{Generation: g.Generation, Streams: g.Streams, Incarnation: 1 << 40} // The seat waits to hear of it.
	return &api.Request{Subscribe: &api.Subscribe{Filter: &api.Filter{Kind: api.Filter_GROUP, Name: g.Name}, Group: ref, Credit: 1 << 20}}
}

func (s crowdStory) lag(g *api.GroupDefinition) *api.Request {
	args, _ := (&api.GroupRef{Generation: g.Generation, Streams: g.Streams}).MarshalVT() // It can't fail.
	return &api.Request{Lookup: &api.Lookup{Filter: &api.Filter{Name: g.Name}, Command: &api.Command{Operation: api.OpGroupLag, Args: args}}}
}

var waysToNameAGroup = map[string]func(crowdStory, *api.GroupDefinition) *api.Request{"join": crowdStory.join, "seat": crowdStory.seat, "lag": crowdStory.lag}

// expectQuietTenantServed names a new group in each way. It takes far less than timing.UnusedGroup.
func (s crowdStory) expectQuietTenantServed() {
	for _, way := range []string{"join", "seat", "lag"} {
		g := s.client.DefineGroup(api.OpCreateGroup, &api.GroupDefinition{Name: "quiet/" + way, Streams: "quiet/"})
		conn := s.DialWithToken(s.Writer(0), quietTenant, quietTenant)
		conn.Send(waysToNameAGroup[way](s, g)) // This has the node look for the group.
		s.Run(300 * time.Millisecond)
		answer := conn.Send(waysToNameAGroup[way](s, g)).Wait()
		s.expect(answer.Code == api.Code_OK, "the other tenant's %s got %v", way, answer)
	}
}

func TestATenantThatNamesManyMissingGroupsHoldsUpNoOthersGroup(t *testing.T) {
	for way, request := range waysToNameAGroup {
		t.Run(way, func(t *testing.T) {
			s := beginWithTwoPrefixes(t)
			for i := range moreThanANodeLooksFor {
				s.busy.Send(request(s, &api.GroupDefinition{Name: fmt.Sprint("busy/", i), Streams: "busy/", Generation: 1}))
				s.Run(time.Millisecond)
			}
			s.expectQuietTenantServed()
		})
	}
}

func TestATenantThatRenewsMembersOfManyDeletedGroupsHoldsUpNoOthersGroup(t *testing.T) {
	s := beginWithTwoPrefixes(t)
	var members []*api.Renew
	for len(members) < moreThanANodeLooksFor {
		var groups []*api.GroupDefinition
		for i := range 200 {
			g := s.client.DefineGroup(api.OpCreateGroup, &api.GroupDefinition{Name: fmt.Sprint("busy/", len(members), "/", i), Streams: "busy/"})
			s.busy.Send(s.join(g))
			groups = append(groups, g)
		}
		s.Run(100 * time.Millisecond)
		for _, g := range groups {
			joined := s.busy.Send(s.join(g)).Wait() // Beyond the tenant's share, it is turned away.
			members = append(members, &api.Renew{Service: api.MembersOf(g.Name), Instance: "a", Incarnation: joined.Offset + 1})
		}
		for _, renew := range members {
			s.busy.Send(&api.Request{Renew: renew})
		}
		for _, g := range groups {
			s.client.DefineGroup(api.OpDeleteGroup, g)
		}
		for _, renew := range members {
			s.busy.Send(&api.Request{Renew: renew})
		}
		s.Run(200 * time.Millisecond)
	}
	s.expectQuietTenantServed()
}
