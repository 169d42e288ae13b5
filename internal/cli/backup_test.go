package cli

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/backup"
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
		return saveBackup(&output{stdout: io.Discard, stderr: io.Discard}, path, func() (part *api.BackupPart, _ error) {
			part, parts = parts[0], parts[1:]
			return part, nil
		}, nodesSay(&api.ShardStatus{Horizon: laterHorizon, Shortened: true}))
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

// nodesSay gives each status of the only shard to a node of its own.
func nodesSay(statuses ...*api.ShardStatus) func() []*api.NodeStatus {
	return func() (nodes []*api.NodeStatus) {
		for _, s := range statuses {
			nodes = append(nodes, &api.NodeStatus{Shards: []*api.ShardStatus{s}})
		}
		return nodes
	}
}

// backupOf returns the parts of a backup whose only shard began at offset 5, and has one event, in a page with that horizon.
func backupOf(horizon uint64, e *api.Event) nextPart {
	parts := []*api.BackupPart{
		{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Shards: 1}}},
		{Part: &api.BackupPart_Page_{Page: &api.BackupPart_Page{Horizon: 5}}},
		{Part: &api.BackupPart_Page_{Page: &api.BackupPart_Page{Horizon: horizon, Events: []*api.Event{e}}}},
		{Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: 1}}},
	}
	return func() (part *api.BackupPart, _ error) {
		part, parts = parts[0], parts[1:]
		return part, nil
	}
}

func TestABackupNeedsNoEventsThatHaveOutlivedTheRetention(t *testing.T) {
	for name, c := range map[string]struct {
		nodes    func() []*api.NodeStatus
		complete bool
	}{
		"they aged":                      {nodesSay(&api.ShardStatus{Horizon: 5}, &api.ShardStatus{Horizon: 9}), true},
		"a limit took them":              {nodesSay(&api.ShardStatus{Horizon: 9, Shortened: true}), false},
		"a node has yet to hear of that": {nodesSay(&api.ShardStatus{Horizon: 5}), false},
		"no node answers":                {nodesSay(), false},
	} {
		path := filepath.Join(t.TempDir(), "backup")
		err := saveBackup(&output{stdout: io.Discard, stderr: io.Discard}, path, backupOf(9, &api.Event{Stream: "s", Offset: 9}), c.nodes)
		if _, absent := os.Stat(path); (err == nil) != c.complete || (absent == nil) != c.complete {
			t.Errorf("%s: the backup ended with %v, and looking for its file with %v", name, err, absent)
		}
	}
}

// A reader of version 1 may know nothing of the marks.
func TestOnlyABackupWithUnsureEventsHasALaterVersion(t *testing.T) {
	for unsure, line := range map[bool]string{false: "tideline backup 1\n", true: "tideline backup 2\n"} {
		path := filepath.Join(t.TempDir(), "backup")
		if err := saveBackup(&output{stdout: io.Discard, stderr: io.Discard}, path, backupOf(5, &api.Event{Stream: "s", Offset: 9, Unsure: unsure}), nodesSay()); err != nil {
			t.Fatal(err)
		}
		file, _ := os.ReadFile(path)
		if c, err := backup.Verify(bytes.NewReader(file), func(*backup.Contents) {}); err != nil || (c.Unsure == 1) != unsure || !bytes.HasPrefix(file, []byte(line)) {
			t.Errorf("the file begins with %.18q, not %q, or holds %+v (%v)", file, line, c, err)
		}
	}
}
