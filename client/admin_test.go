package client_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/operator"
)

func TestStatusFindsEveryMemberFromOneAddress(t *testing.T) {
	ctx, first := connect(t, client.Config{})
	must(first.Append(ctx, newName(), nil)) // The cluster has formed.
	seed := must(first.Status(ctx)).Nodes
	i := slices.IndexFunc(seed, func(n *api.NodeStatus) bool { return len(n.Members) > 0 })

	_, c := connect(t, client.Config{Addrs: []string{seed[i].Address}})
	if status := must(c.Status(ctx)); len(status.Nodes)+len(status.Silent) != len(nodes) {
		t.Errorf("asked %d nodes, and %v were silent", len(status.Nodes), status.Silent)
	}
}

func TestStatusHasEachNodesTimeOfDay(t *testing.T) {
	ctx, c := connect(t, client.Config{})
	before := time.Now().Unix()
	for _, n := range must(c.Status(ctx)).Nodes {
		if n.UnixSeconds < before || n.UnixSeconds > time.Now().Unix() {
			t.Errorf("%s says %d just after %d", n.Address, n.UnixSeconds, before)
		}
	}
}

func TestAChangeThatTheClusterWillNotMakeIsAnError(t *testing.T) {
	ctx, c := connect(t, client.Config{})
	wantError(t, operator.New(c).Drain(ctx, nodes[0]), client.ErrInvalid) // Only two would be left.
	wantError(t, operator.New(c).Remove(ctx, "nowhere:1"), client.ErrInvalid)
	wantError(t, operator.New(c).AcceptLoss(ctx, nil, operator.LossOptions{}), nil)

	brief, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	wantError(t, operator.New(c).AcceptLoss(brief, []*api.Loss{{From: 0, To: 1}}, operator.LossOptions{LockTTL: -1}), client.ErrOutcomeUnknown) // It isn't lost.
}

func TestAddressesAreChecked(t *testing.T) {
	if got := must(client.ParseAddrs("a:1, [::1]:2")); !slices.Equal(got, []string{"a:1", "[::1]:2"}) {
		t.Errorf("got %q", got)
	}
	for _, bad := range []string{"", "a", ":1", "a:0", "a:http", "a:1,b", "a\nb:1"} {
		if _, err := client.ParseAddrs(bad); err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}

func TestStatusStillAsksAnAddressThatIsNoMember(t *testing.T) {
	const stranger = "127.0.0.1:1"
	ctx, c := connect(t, client.Config{Addrs: append([]string{stranger}, nodes...)})
	must(c.Cluster(ctx)) // It knows the members now.
	if status := must(c.Status(ctx)); status.Silent[stranger] == nil {
		t.Errorf("only %v were silent", status.Silent)
	}
}

// A laggard is the only node in reach. Its routes are of version 5 and list two
// members. It takes no change, and the map in its status lacks the second.
type laggard struct {
	forwarder
	refusal    api.Code
	mapVersion uint64
}

func (l *laggard) Send(r *api.Request) {
	answer := &api.Response{Id: r.Id}
	switch {
	case r.Hello != nil:
		answer.Routes = &api.Routes{Cluster: 1, Version: 5, ShardCount: 1, Nodes: []string{"old:1", "new:1"}}
	case r.Admin.GetStatus():
		answer.Status = &api.NodeStatus{MapVersion: l.mapVersion, Members: []*api.MemberStatus{{Address: "old:1"}}}
	case r.Admin != nil:
		answer.Code = l.refusal
	}
	l.answers <- answer
}

func TestOnlyACurrentMapShowsThatAMemberWasDrainedOrRemoved(t *testing.T) {
	for _, c := range []struct {
		refusal    api.Code
		mapVersion uint64
		want       error
	}{
		{api.Code_INVALID, 4, client.ErrOutcomeUnknown},
		{api.Code_RETRY, 6, client.ErrOutcomeUnknown}, // It is cut off, and the member may have joined again.
		{api.Code_INVALID, 6, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			admin := must(client.NewLocal(client.Config{Addrs: []string{"old:1"}}, func() clientcore.LocalConn {
				return &laggard{forwarder{answers: make(chan *api.Response, 16)}, c.refusal, c.mapVersion}
			}))
			defer admin.Close()
			wantError(t, operator.New(admin).Drain(t.Context(), "new:1"), c.want)
			wantError(t, operator.New(admin).Remove(t.Context(), "new:1"), c.want)
		})
	}
}
