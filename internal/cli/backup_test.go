package cli

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/backup"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/codec"
)

func TestAnOvertakenBackupFailsAndReplacesNoCompleteOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	save := func(laterHorizon uint64) error {
		parts := []*api.BackupPart{
			{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Shards: 1}}},
			{Part: &api.BackupPart_Page_{Page: &api.BackupPart_Page{Horizon: 5}}},
			{Part: &api.BackupPart_Page_{Page: &api.BackupPart_Page{Horizon: laterHorizon, Events: []*api.Event{{Stream: "s", Offset: 9}}}}},
			{Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: 1}}},
		}
		return saveBackup(&output{stdout: io.Discard, stderr: io.Discard}, path, "", func() (part *api.BackupPart, _ error) {
			part, parts = parts[0], parts[1:]
			return part, nil
		})
	}
	if err := save(5); err != nil {
		t.Fatal(err)
	}
	if save(9) == nil {
		t.Error("a backup that lacks events succeeded")
	}
	for name, overtaken := range map[string]int{path: 0, path + incomplete: 1} {
		f, err := os.Open(name)
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		if c, err := backup.Verify(f, func(*backup.Contents) {}); err != nil || c.Events != 1 || c.Overtaken != overtaken {
			t.Errorf("%s holds %+v (%v)", name, c, err)
		}
	}
}

func TestABackupThatMeetsALossFailsUntilThatIsAccepted(t *testing.T) {
	for accepted, saved := range map[bool]string{false: "backup" + incomplete, true: "backup"} {
		c, err := client.NewLocal(client.Config{Addrs: []string{"node:1"}}, func() clientcore.LocalConn {
			return &lossyNode{answers: make(chan *api.Response, 16), accepted: accepted}
		})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		next, stop := backupParts(t.Context(), c)
		defer stop()
		dir := t.TempDir()
		err = saveBackup(&output{stdout: io.Discard, stderr: io.Discard}, filepath.Join(dir, "backup"), clusterHasLost, next)
		if files, _ := os.ReadDir(dir); (err == nil) != accepted || len(files) != 1 || files[0].Name() != saved {
			t.Errorf("with accepted %v, it left %v and gave %v", accepted, files, err)
		}
	}
}

// A lossyNode has one shard, and has lost the first of its two records. The second aged out long ago, in a namespace of its own.
type lossyNode struct {
	answers  chan *api.Response
	accepted bool
}

func (n *lossyNode) Send(r *api.Request) {
	answer := &api.Response{Id: r.Id}
	switch {
	case r.Admin != nil:
		answer.Namespaces = new(api.NamespaceTable)
	case r.Hello != nil:
		answer.Routes = &api.Routes{Cluster: 1, Version: 1, ShardCount: 1, Nodes: []string{"node:1"}, Shards: []*api.Route{{Epoch: 1, Replicas: []uint32{0}}}}
	case r.Lookup != nil: // It is one of a cut.
		answer.Offset, answer.Revision, answer.Result = 2, 1, codec.Append(nil, []struct{}{})
	case r.Scan != nil && r.Scan.GetFrom() == 0:
		answer.Code, answer.Next, answer.End, answer.LossAccepted = api.Code_LOST, 1, 2, n.accepted
	case r.Scan != nil:
		answer.Next, answer.End = 2, 2
		answer.Floors = []*api.BackupPart_Floor{{IsPrefix: true}, {Name: "short/", IsPrefix: true, Offset: 2}, {Name: "short/a", Offset: 2}}
	}
	n.answers <- answer
}

func (n *lossyNode) Receive() ([]*api.Response, error) {
	if answer, open := <-n.answers; open {
		return []*api.Response{answer}, nil
	}
	return nil, io.EOF
}

func (n *lossyNode) Close() { close(n.answers) }

// backupOf returns the parts of a backup whose only shard has one event.
func backupOf(e *api.Event) nextPart {
	parts := []*api.BackupPart{
		{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Shards: 1}}},
		{Part: &api.BackupPart_Page_{Page: &api.BackupPart_Page{Horizon: 5}}},
		{Part: &api.BackupPart_Page_{Page: &api.BackupPart_Page{Horizon: 5, Events: []*api.Event{e}}}},
		{Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: 1}}},
	}
	return func() (part *api.BackupPart, _ error) {
		part, parts = parts[0], parts[1:]
		return part, nil
	}
}

// An older reader would drop what it doesn't know, if only the events' times.
func TestEveryBackupHasTheNewestVersion(t *testing.T) {
	const line = "tideline backup 4\n"
	for _, unsure := range []bool{false, true} {
		path := filepath.Join(t.TempDir(), "backup")
		if err := saveBackup(&output{stdout: io.Discard, stderr: io.Discard}, path, "", backupOf(&api.Event{Stream: "s", Offset: 9, Unsure: unsure})); err != nil {
			t.Fatal(err)
		}
		file, _ := os.ReadFile(path)
		if c, err := backup.Verify(bytes.NewReader(file), func(*backup.Contents) {}); err != nil || (c.Unsure == 1) != unsure || !bytes.HasPrefix(file, []byte(line)) {
			t.Errorf("the file begins with %.18q, not %q, or holds %+v (%v)", file, line, c, err)
		}
	}
}
