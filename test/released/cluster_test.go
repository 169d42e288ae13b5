package released

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/operator"
)

// An upgraded is a cluster of today's nodes on a fixture's directories.
type upgraded struct {
	*localcluster.Cluster
	Manifest
	t             *testing.T
	root, billing *client.Client
}

func TestAReleasedClusterOpensWithEverythingInPlace(t *testing.T) {
	t.Parallel()
	forEachFixture(t, []string{"stopped", "killed", "rebuilt", "recovered", "merged"}, func(t *testing.T, dir string, m Manifest) {
		awaitPorts(t, m.Port)
		c := clustertest.Start(t, localcluster.Config{Dir: dir, Port: m.Port, Secure: true})
		u := upgraded{c, m, t, connect(t, c, m.Tokens["root"]), connect(t, c, m.Tokens["billing"])}

		u.expectState(u.readOldState(), m.State)
		u.cursorsResume()
		u.keysAreRemembered()
		u.tokensKeepTheirRights()
		u.leasesLive()
		u.appendsGoOn()
		u.upgradeFinishes()

		// The disks now have both versions' data. Any two must hold all of it, and refill the third.
		check(t, c.WaitRepaired(deadline(t)))
		before := u.readState()
		localcluster.Kill(c.Nodes()...)
		check(t, c.Boot(deadline(t)))
		u.expectState(u.readState(), before)
		for _, n := range c.Nodes() {
			check(t, c.WaitRepaired(deadline(t)))
			n.Kill()
			u.expectState(u.readState(), before)
			check(t, os.RemoveAll(n.Dir))
			check(t, c.Boot(deadline(t)))
		}
		check(t, c.WaitRepaired(deadline(t)))
		u.expectState(u.readState(), before)
	})
}

// Packing is the only migration that a released directory needs.
func TestAReleasedLogIsPackedWholeThoughItsNodesAreKilledMeanwhile(t *testing.T) {
	t.Parallel()
	forEachFixture(t, []string{"killed", "rebuilt"}, func(t *testing.T, dir string, m Manifest) {
		awaitPorts(t, m.Port)
		old, err := filepath.Glob(filepath.Join(dir, "*", "log", "*.log"))
		if check(t, err); len(old) == 0 {
			t.Fatal("the fixture has no log files")
		}
		c := clustertest.Start(t, localcluster.Config{Dir: dir, Port: m.Port, Secure: true, Args: []string{"--pack-after", "100ms"}})
		u := upgraded{c, m, t, connect(t, c, m.Tokens["root"]), connect(t, c, m.Tokens["billing"])}
		await := func(pattern string, present bool) {
			for ctx := deadline(t); ; time.Sleep(time.Millisecond) {
				if found, _ := filepath.Glob(pattern); len(found) > 0 == present {
					return
				}
				check(t, ctx.Err())
			}
		}
		await(filepath.Join(dir, "*", "packs", "*", "*.pack"), true)
		localcluster.Kill(c.Nodes()...)
		check(t, c.Boot(deadline(t)))
		for _, path := range old {
			await(path, false)
		}
		localcluster.Kill(c.Nodes()...)
		check(t, c.Boot(deadline(t)))

		u.expectState(u.readOldState(), m.State)
		u.cursorsResume()
		u.appendsGoOn()
	})
}

// awaitPorts waits until no other run of this test uses a fixture's ports, which are fixed.
// The lock is the port below them, so it ends with its process.
func awaitPorts(t *testing.T, first int) {
	for end := time.Now().Add(5 * patience); ; time.Sleep(50 * time.Millisecond) {
		lock, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", first-1))
		if err == nil {
			t.Cleanup(func() { lock.Close() })
			return
		}
		if time.Now().After(end) {
			t.Fatal(err)
		}
	}
}

func (u upgraded) readState() State {
	u.t.Helper()
	state, err := ReadState(deadline(u.t), u.root)
	check(u.t, err)
	return state
}

// readOldState leaves out the appends that were in flight at a kill, and wants each that was acknowledged.
func (u upgraded) readOldState() State {
	state := u.readState()
	for _, acked := range u.InFlight {
		if !slices.ContainsFunc(state.Logs[acked.Shard], func(r Record) bool { return asJSON(r) == asJSON(acked) }) {
			u.t.Errorf("an acknowledged append is gone: %s", asJSON(acked))
		}
	}
	for shard, log := range state.Logs {
		state.Logs[shard] = slices.DeleteFunc(log, func(r Record) bool { return strings.HasPrefix(r.Name, InFlightPrefix) })
	}
	return state
}

func (u upgraded) expectState(got, want State) {
	u.t.Helper()
	for shard := range Shards {
		expectSame(u.t, fmt.Sprint("shard ", shard), got.Logs[shard], want.Logs[shard])
	}
	for stream, events := range want.Streams {
		expectSame(u.t, "stream "+stream, got.Streams[stream], events)
	}
	expectSame(u.t, "instances", got.Instances, want.Instances)
	expectSame(u.t, "tokens", got.Tokens, want.Tokens)
	if !maps.Equal(got.SavedCursors, want.SavedCursors) {
		u.t.Errorf("the saved cursors are %v, want %v", got.SavedCursors, want.SavedCursors)
	}
}

func (u upgraded) cursorsResume() {
	t := u.t
	for _, c := range u.Cursors {
		if c.SavedAs != "" {
			c.Text = u.load(c)
		}
		rest, err := ReadStream(deadline(u.t), u.root, c.Stream, c.Text)
		check(t, err)
		expectSame(t, fmt.Sprintf("a read of %s after %s", c.Stream, c.Text), rest, c.Rest)

		want := c.Rest
		gap := slices.IndexFunc(want, func(r Record) bool { return r.Type == Gap })
		if gap >= 0 {
			want = append(want[:gap:gap], Record{Type: client.Resync.String()})
		}
		watcher, err := u.root.WatchStream(deadline(u.t), c.Stream, client.WatchOptions{After: c.Text})
		check(t, err)
		got := take(t, watcher, len(want))
		if gap >= 0 {
			got[gap] = Record{Type: got[gap].Type}
		}
		expectSame(t, fmt.Sprintf("a watch of %s after %s", c.Stream, c.Text), got, want)
	}

	watcher, err := u.root.WatchPrefix(deadline(u.t), "", client.WatchOptions{After: u.PrefixCursor})
	check(t, err)
	expectSame(t, "a watch of every service", take(t, watcher, len(u.PrefixChanges)), u.PrefixChanges)
}

// load returns a saved cursor. One that a recovery had left unsure must still say so, and then go on at its place.
func (u upgraded) load(c Cursor) client.Cursor {
	loaded, err := u.billing.LoadCursor(deadline(u.t), c.SavedAs)
	check(u.t, err)
	if u.State.SavedCursors[c.SavedAs] == c.Text {
		return loaded
	}
	_, err = u.root.Read(deadline(u.t), c.Stream, client.ReadOptions{After: loaded})
	gap, ok := errors.AsType[*client.GapError](err)
	if !ok {
		u.t.Fatalf("a read from the unsure cursor %s gave %v", c.SavedAs, err)
	}
	return gap.Resume
}

func (u upgraded) keysAreRemembered() {
	for _, first := range u.Keyed {
		options := client.AppendOptions{IdempotencyKey: string(first.Data)}
		ack, err := u.billing.AppendWith(deadline(u.t), first.Name, options, first.Data)
		check(u.t, err)
		expectSame(u.t, "a repeated append", []Record{Acked(first.Name, first.Data, ack)}, []Record{first})
		_, err = u.billing.AppendWith(deadline(u.t), first.Name, options, []byte("other contents"))
		u.expectError("reusing a key", err, client.ErrKeyReused)
	}
}

func (u upgraded) tokensKeepTheirRights() {
	t := u.t
	reader := connect(t, u.Cluster, u.Tokens["reader"])
	_, err := reader.Read(deadline(u.t), "orders/1", client.ReadOptions{Limit: 1})
	check(t, err)
	_, err = reader.Append(deadline(u.t), "orders/1", nil)
	u.expectError("appending with a token that only reads", err, client.ErrDenied)
	_, err = u.billing.Read(deadline(u.t), "orders/1", client.ReadOptions{})
	u.expectError("reading beyond a token's prefix", err, client.ErrDenied)
	_, err = connect(t, u.Cluster, u.Revoked).Read(deadline(u.t), "orders/1", client.ReadOptions{})
	u.expectError("reading with a revoked token", err, client.ErrDenied)

	text, err := connect(t, u.Cluster, u.Tokens["billing-admin"]).CreateToken(deadline(u.t), "billing-new", client.Rights{Write: []string{"billing/"}})
	check(t, err)
	_, err = connect(t, u.Cluster, text).Append(deadline(u.t), "billing/new", nil)
	check(t, err)
	check(t, u.root.RevokeToken(deadline(u.t), "reader"))
	_, err = reader.Read(deadline(u.t), "orders/1", client.ReadOptions{})
	u.expectError("reading with an old token that was just revoked", err, client.ErrDenied)

	// Before 5a5ee95c no makers were recorded, so the rights decide.
	var made []string
	if refusal, ok := errors.AsType[*client.DescendantsError](u.root.RevokeToken(deadline(u.t), "billing-admin")); ok {
		for _, token := range refusal.Tokens {
			made = append(made, token.Name)
		}
	}
	if !slices.Equal(made, []string{"billing", "billing-new"}) {
		t.Errorf("revoking an old admin listed %q", made)
	}
}

func (u upgraded) leasesLive() {
	t := u.t
	for _, old := range u.State.Instances {
		in := client.Instance{Service: old.Service, Name: old.Name, Endpoint: "10.0.0.10:8080", TTL: old.TTL}
		_, err := u.billing.RegisterOnce(deadline(u.t), in, true)
		u.expectError("taking a name that is held", err, client.ErrConflict)
		check(t, u.billing.Renew(deadline(u.t), old.Service, old.Name, old.Incarnation))

		in.Incarnation = old.Incarnation
		_, err = u.billing.Update(deadline(u.t), in)
		check(t, err)
		_, err = u.billing.Deregister(deadline(u.t), old.Service, old.Name, old.Incarnation)
		check(t, err)
		in.Incarnation = 0
		ack, err := u.billing.RegisterOnce(deadline(u.t), in, true)
		check(t, err)
		if ack.Incarnation() <= old.Incarnation {
			t.Errorf("%s/%s went from incarnation %d to %d", old.Service, old.Name, old.Incarnation, ack.Incarnation())
		}
	}
}

func (u upgraded) appendsGoOn() {
	t := u.t
	_, err := u.root.AppendIf(deadline(u.t), "orders/2", "", nil)
	u.expectError("appending to an old stream as if it were empty", err, client.ErrConflict)
	for _, stream := range Streams {
		var options client.AppendOptions
		if last, ok := u.LastEvents[stream]; ok {
			options.IfLast = &last
		}
		ack, err := u.root.AppendWith(deadline(u.t), stream, options, []byte("new"))
		check(t, err)
		got, err := ReadStream(deadline(u.t), u.root, stream, "")
		check(t, err)
		expectSame(t, "stream "+stream, got, append(slices.Clip(u.State.Streams[stream]), Acked(stream, []byte("new"), ack)))
		if !slices.IsSortedFunc(got, func(a, b Record) int { return cmp.Compare(a.Offset, b.Offset) }) {
			t.Errorf("a new event of %s has offset %d, below an old one", stream, ack.Offset)
		}
	}
}

func (u upgraded) expectError(doing string, err, want error) {
	u.t.Helper()
	if !errors.Is(err, want) {
		u.t.Errorf("%s gave %v, want %v", doing, err, want)
	}
}

// upgradeFinishes wants an older cluster to have raised itself to the oldest version, and no further. A newer one stays at its own.
func (u upgraded) upgradeFinishes() {
	t, ctx := u.t, deadline(u.t)
	status, err := u.root.Status(ctx)
	check(t, err)
	if version := status.Nodes[0].ClusterVersion; version != uint32(max(api.OldestClusterVersion, versionOfFixture(t))) {
		t.Errorf("the old cluster is at version %d", version)
	}
	if version, err := operator.New(u.root).FinishUpgrade(ctx); err != nil || version != api.NewestClusterVersion {
		t.Errorf("finishing the upgrade gave version %d, %v", version, err)
	}
}
