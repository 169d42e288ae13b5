package backup

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// withUnsureFiring returns a backup with one timer, whose event may never have been committed.
func withUnsureFiring(t *testing.T) []byte {
	machines, err := DecodeMachines(0, nil)
	check(t, err)
	args, err := (&api.TimerChange{Id: "t", AtMs: time.Now().UnixMilli(), Data: []byte("anew")}).MarshalVT()
	check(t, err)
	set := machines[api.TimersMachine].Propose(machine.Write{Write: &api.Write{Name: "s", Command: &api.Command{Operation: api.OpSetTimer, Args: args}}})
	applier, info := machines.Applier(), &shardmap.Shard{Unsure: record.Ranges{{From: 1, To: 2}}}
	for offset, p := range []record.Parts{
		{Kind: set.Kind, Name: "s", Fields: record.Fields{}.With(record.TagMachine, []byte(api.TimersMachine)), Data: set.Data},
		{Kind: record.Event, Name: "s", Fields: record.Fields{}.With(record.TagTimer, []byte("t"))},
	} {
		applier.Apply(record.Entry{Offset: record.Offset(offset), Record: p.Encode()}, info)
	}
	state, err := machines.Parts(client.Cluster{ID: 1, Shards: 1}, 0, nil)
	check(t, err)
	page := &api.BackupPart_Page{End: 2, Events: []*api.Event{{Stream: "s", Data: []byte("unsure"), Offset: 1, Unsure: true}}}
	return fileOf(t, slices.Concat(
		[]*api.BackupPart{{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 1, Shards: 1, UnixMs: time.Now().UnixMilli()}}}},
		state,
		[]*api.BackupPart{{Part: &api.BackupPart_Page_{Page: page}}, {Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: 1}}}},
	))
}

func TestATimerWithAnUnsureEventHasOneEventAfterARestore(t *testing.T) {
	for unsure, want := range map[Unsure]string{KeepUnsure: "unsure", DropUnsure: "anew"} {
		t.Run(string(unsure), func(t *testing.T) {
			t.Parallel()
			file, cluster := withUnsureFiring(t), clustertest.Start(t, localcluster.Config{Shards: 1})
			c, err := client.New(client.Config{Addrs: cluster.Addrs(), Timeout: time.Minute})
			check(t, err)
			defer c.Close()
			contents, err := Verify(bytes.NewReader(file), quiet)
			check(t, err)
			_, err = Restore(t.Context(), c, bytes.NewReader(file), contents, Options{Unsure: unsure}, quiet)
			check(t, err)
			for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
				pending, err := c.ListTimers(t.Context(), client.TimerQuery{})
				if check(t, err); len(pending.Timers) == 0 {
					break
				}
			}
			page, err := c.ReadLast(t.Context(), "s", 10, 0)
			if check(t, err); len(page.Events) != 1 || string(page.Events[0].Data) != want {
				t.Errorf("the stream has %v, want only %q", page.Events, want)
			}
		})
	}
}
