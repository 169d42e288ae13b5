//go:build slow

package bench

import (
	"bytes"
	"io"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/lab/bench/load"
)

func TestPartsMergeIntoOneRun(t *testing.T) {
	t.Parallel()
	playTwoParts(t, Config{Binary: clustertest.Binary(t), Workload: smallWorkload(t, "")})
}

// playTwoParts starts them in three seconds, and wants their merged records to pass.
func playTwoParts(t *testing.T, config Config) {
	config.Addrs = clustertest.Start(t, localcluster.Config{Shards: 8}).Addrs()
	start := time.Now().Add(3 * time.Second)
	var records [2]bytes.Buffer
	var parts errgroup.Group
	for i := range records {
		config := config
		config.Part = &Part{Share: load.Share{Index: i, Of: 2}, Start: start, Skew: time.Millisecond, Records: &records[i]}
		parts.Go(func() error {
			_, err := Run(t.Context(), config)
			return err
		})
	}
	if err := parts.Wait(); err != nil {
		t.Fatal(err)
	}
	if _, err := Merge([]io.Reader{bytes.NewReader(records[0].Bytes())}, io.Discard); err == nil {
		t.Error("merged a run without one of its parts")
	}
	r, err := Merge([]io.Reader{&records[1], &records[0]}, io.Discard)
	requirePass(t, r, err)
}

// The frozen node serves what was sent to it once it wakes, after the machines have sent
// it again elsewhere. Only the idempotency keys keep that from making duplicates.
func TestARunOverGRPC(t *testing.T) {
	t.Parallel()
	w := smallWorkload(t, `
		{"at": "200ms", "do": "pause", "node": "busiest", "for": "2500ms"},
		{"at": "500ms", "do": "cut_watchers", "share": 0.5, "for": "1s"},
		{"at": "1s", "do": "cut_machines", "share": 0.25, "for": "1s"}`)
	w.Machines = 12
	r, err := Run(t.Context(), Config{Binary: clustertest.Binary(t), GRPC: true, Secure: true, Progress: t.Output(), Workload: w})
	requirePass(t, r, err)
}
