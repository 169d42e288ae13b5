package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/operator"
)

// The first made every backup fail, and the second every list of groups over HTTP.
func TestNodesRefuseAMalformedGroup(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	for _, g := range []*api.GroupDefinition{{Start: make([]uint64, testShards+1)}, {Streams: "\xff"}, {Streams: "orders/*"}} {
		if _, err := c.Command(ctx, api.OpCreateGroup, newName(), must(g.MarshalVT())); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("a group of %q with %d offsets: %v", g.Streams, len(g.Start), err)
		}
	}
}

// Until a shard has a record of the group, it counts no gap for the events that retention removes.
func TestCreatingAGroupAgainHasEachShardBegin(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name := newName()
	must(c.Command(ctx, api.OpCreateGroup, name, must((&api.GroupDefinition{Streams: name}).MarshalVT()))) // Its caller dies here.
	if err := c.CreateGroup(ctx, client.Group{Name: name, Streams: name}, client.Start{}); err != nil {
		t.Fatal(err)
	}
	for shard := range uint32(testShards) {
		begun := false
		for _, entry := range must(operator.New(c).ExportState(ctx, "progress", shard, "")) {
			begun = begun || entry.Name == name
		}
		if !begun {
			t.Errorf("shard %d has no progress of the group", shard)
		}
	}
}

func TestALargeEventInHandHoldsUpNoOtherStream(t *testing.T) {
	ctx, c := connect(t, client.Config{})
	cluster, name := must(c.Cluster(ctx)), newName()
	other := name + "/"
	for i := 0; cluster.ShardOf(other) != cluster.ShardOf(name); i++ {
		other = fmt.Sprint(name, "/", i)
	}
	m := must(c.Join(ctx, name, name, client.ConsumeOptions{BufferBytes: cluster.MaxEventBytes}))
	must(c.Append(ctx, name, make([]byte, cluster.MaxEventBytes)))
	must(m.Next(ctx, 1))
	must(c.Append(ctx, other, []byte("small")))
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if _, err := m.Next(ctx, 1); err != nil {
		t.Errorf("another stream's event did not come: %v", err)
	}
}

func TestAStreamThatIsGivenBackUntouchedFillsNoBuffer(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name := newName()
	must(c.Append(ctx, name, []byte("a"), []byte("b"), []byte("c")))
	m := must(c.Join(ctx, name, name, client.ConsumeOptions{}))
	for events := 3; events > 1; { // A new writer sends all again.
		b := must(m.Next(ctx, 3))
		events = len(b.Events)
		b.Release(0)
	}
	must(0, m.Leave(ctx))
	if got := drain(ctx, c, name); got != "a b c end" {
		t.Errorf("the next member got %q", got)
	}
}

// An earlier release's reset sends back the definition that it has read, with the fields that it doesn't know.
func TestAResetThatRepeatsTheDefinitionDropsAStartThatIsAhead(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name := newName()
	must(0, c.CreateGroup(ctx, client.Group{Name: name, Streams: name}, client.StartAt(time.Now().Add(time.Hour))))
	must(c.Command(ctx, api.OpResetGroup, name, must(c.Query(ctx, api.OpGetGroup, name, nil))))
	if got := drain(ctx, c, name); got != "end" {
		t.Errorf("it got %q", got)
	}
}
