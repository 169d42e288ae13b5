package stampfile

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/stamp"
)

func TestAFullFileStillTakesStepsAndOneThatIsCutShortIsRead(t *testing.T) {
	dir := t.TempDir()
	w, err := Create(dir, "a:1")
	if err != nil {
		t.Fatal(err)
	}
	w.recordStamps = mostRecordStamps - 1
	sink := stamp.Sink(func(s stamp.Stamp) { w.Add(s, time.Unix(0, 7)) })
	sink.Records(stamp.Stored, 1, 2, 1, 2*stamp.Every+1)
	sink.Step(stamp.Sealing, 1, 2)
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	paths, _ := filepath.Glob(filepath.Join(dir, pattern))
	whole, _ := os.ReadFile(paths[0])
	if err := os.WriteFile(filepath.Join(dir, "killed.stamps"), whole[:20], 0o600); err != nil {
		t.Fatal(err)
	}

	var got []Stamp
	err = ReadAll(dir, func(b *Batch) { got = append(got, b.Stamps...) })
	want := []Stamp{
		{stamp.Stamp{Point: stamp.Stored, Shard: 1, Epoch: 2, Offset: stamp.Every}, 7},
		{stamp.Stamp{Point: stamp.Sealing, Shard: 1, Epoch: 2}, 7},
	}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v and %v, want %v", got, err, want)
	}
}
