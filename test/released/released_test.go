package released

import (
	"archive/zip"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// patience bounds every wait. It is far more than any should need.
const patience = time.Minute

func TestMain(m *testing.M) { clustertest.Main(m) }

// forEachFixture runs test on an unpacked copy of each fixture of these kinds. A kind may begin with a commit and a dash.
func forEachFixture(t *testing.T, kinds []string, test func(t *testing.T, dir string, m Manifest)) {
	for _, kind := range kinds {
		paths, _ := filepath.Glob("testdata/*" + kind + ".zip") // The pattern is well formed.
		if len(paths) == 0 {
			t.Errorf("there is no fixture of the kind %s", kind)
		}
		for _, path := range paths {
			t.Run(strings.TrimSuffix(filepath.Base(path), ".zip"), func(t *testing.T) {
				t.Parallel()
				archive, err := zip.OpenReader(path)
				check(t, err)
				defer archive.Close()
				dir := t.TempDir()
				check(t, os.CopyFS(dir, archive))
				text, err := os.ReadFile(filepath.Join(dir, ManifestFile))
				check(t, err)
				var m Manifest
				check(t, json.Unmarshal(text, &m))
				test(t, dir, m)
			})
		}
	}
}

// connect returns a client of c, with a token if c is secure.
func connect(t *testing.T, c *localcluster.Cluster, token string) *client.Client {
	t.Helper()
	config := client.Config{Addrs: c.Addrs(), Token: token, Timeout: patience}
	if token != "" {
		var err error
		config.TLS, err = client.TrustFile(c.CA())
		check(t, err)
	}
	connected, err := client.New(config)
	check(t, err)
	t.Cleanup(func() { connected.Close() })
	return connected
}

func deadline(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// asJSON is how values are compared, since a manifest doesn't tell empty from nil.
func asJSON(value any) string {
	text, _ := json.Marshal(value) // The manifest's types always encode.
	return string(text)
}

// expectSame reports the first difference between two lists.
func expectSame[T any](t *testing.T, what string, got, want []T) {
	t.Helper()
	for i := range min(len(got), len(want)) {
		if asJSON(got[i]) != asJSON(want[i]) {
			t.Errorf("%s: item %d is\n%.500s, want\n%.500s", what, i, asJSON(got[i]), asJSON(want[i]))
			return
		}
	}
	if len(got) != len(want) {
		t.Errorf("%s: %d items, want %d", what, len(got), len(want))
	}
}

// take returns a watcher's next n events, other than marks of progress, and closes it.
func take(t *testing.T, w *client.Watcher, n int) (records []Record) {
	t.Helper()
	defer w.Close()
	for ctx := deadline(t); len(records) < n; {
		e, err := w.Next(ctx)
		if err != nil {
			t.Fatalf("after %d of %d events: %v", len(records), n, err)
		}
		if e.Type != client.Progress {
			records = append(records, RecordOf(e))
		}
	}
	return records
}

// versionOfFixture returns the cluster version of the fixture that a test is named for, or 0 if that is no newer than the oldest that serves.
func versionOfFixture(t *testing.T) api.ClusterVersion {
	if strings.Contains(t.Name(), "093b2f7d") {
		return api.ClusterVersion4
	}
	return 0
}
