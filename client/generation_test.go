package client_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// An interceptedConn calls before ahead of each write that has marker in it.
type interceptedConn struct {
	net.Conn
	marker string
	before func()
}

func (c interceptedConn) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte(c.marker)) {
		c.before()
	}
	return c.Conn.Write(p)
}

// interceptedAt is for a client whose first request with marker in it waits for meanwhile.
func interceptedAt(marker string, meanwhile func()) client.Config {
	once := sync.OnceFunc(meanwhile)
	return client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return interceptedConn{conn, marker, once}, err
	}}
}

func TestAJoinOvertakesAResetOrDeletionThatFoundNoMembers(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	for operation, end := range map[string]func(*client.Client, string) error{
		api.OpResetGroup:  func(c *client.Client, name string) error { return c.ResetGroup(ctx, name, client.Start{}) },
		api.OpDeleteGroup: func(c *client.Client, name string) error { return c.DeleteGroup(ctx, name) },
	} {
		name := newName()
		must(0, c.CreateGroup(ctx, client.Group{Name: name, Streams: name}, client.Start{}))
		_, operator := connect(t, interceptedAt(operation, func() { must(c.Join(ctx, name, name, client.ConsumeOptions{})) }))
		if err := end(operator, name); !errors.Is(err, client.ErrConflict) || len(must(c.GroupStatus(ctx, name)).Members) != 1 {
			t.Errorf("%s beside a member: %v", operation, err)
		}
	}
}

func TestAJoinThatAResetOvertakesIsOfTheNewGeneration(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name := newName()
	_, joiner := connect(t, interceptedAt(api.MembersOf(name), func() { must(0, c.ResetGroup(ctx, name, client.Start{})) }))
	must(joiner.Join(ctx, name, name, client.ConsumeOptions{}))
	if members := must(c.GroupStatus(ctx, name)).Members; len(members) != 1 {
		t.Errorf("the members are %v", members)
	}
}

func TestAResetKeepsASettingThatWasChangedBesideIt(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name := newName()
	must(0, c.CreateGroup(ctx, client.Group{Name: name, Streams: name, ParkAfter: 3}, client.Start{}))
	_, operator := connect(t, interceptedAt(api.OpListGroups, func() { must(0, c.SetParkAfter(ctx, name, 0)) }))
	must(0, operator.ResetGroup(ctx, name, client.StartNow()))
	if got := must(c.GroupStatus(ctx, name)).ParkAfter; got != 0 {
		t.Errorf("it parks after %d failures", got)
	}
}

func TestAMemberWaitsThroughAnOutageThatBeganBeforeIt(t *testing.T) {
	t.Parallel()
	var mute sync.RWMutex
	mute.Lock()
	_, c := connect(t, mutedBy(&mute, time.Second))
	time.AfterFunc(1500*time.Millisecond, mute.Unlock)
	name, joined := newName(), errors.New("it has joined")
	if err := c.ConsumeBatches(t.Context(), name, name, client.ConsumeOptions{}, func(context.Context, *client.Member) error { return joined }); err != joined {
		t.Error(err)
	}
}

func TestOnlyTheFirstCreationOfAGroupSaysThatItMadeIt(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name := newName()
	for _, want := range []bool{true, false} {
		if created := must(c.EnsureGroup(ctx, client.Group{Name: name, Streams: name}, client.StartNow())); created != want {
			t.Errorf("created is %v", created)
		}
	}
}

func TestACreationThatIsStoredIsNeverSaidToBeRefused(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name := newName()
	brief, cancel := context.WithCancel(ctx)
	defer cancel()
	_, creator := connect(t, interceptedAt(api.OpGroupLag, cancel))
	if err := creator.CreateGroup(brief, client.Group{Name: name, Streams: name}, client.Start{}); err != nil && !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("the creation got %v", err)
	}
	_, resetter := connect(t, interceptedAt(api.OpGroupLag, func() { must(0, c.DeleteGroup(ctx, name)) }))
	if err := resetter.ResetGroup(ctx, name, client.Start{}); err != nil {
		t.Errorf("a reset that a deletion followed got %v", err)
	}
}
