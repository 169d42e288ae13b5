package salvage

import (
	"bytes"
	"path"
	"testing"

	"github.com/harborline/tideline/internal/backup"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/archive"
)

// oneFolder is a bucket.
type oneFolder map[string][]byte

func (f oneFolder) Put(name string, contents []byte) error { f[name] = contents; return nil }
func (f oneFolder) Delete(name string) error               { delete(f, name); return nil }

func (f oneFolder) ReadAt(name string, b []byte, at int64) error {
	_, err := bytes.NewReader(f[name]).ReadAt(b, at)
	return err
}

func (f oneFolder) List(string) (map[string]int64, error) {
	sizes := map[string]int64{}
	for name, contents := range f {
		sizes[path.Base(name)] = int64(len(contents))
	}
	return sizes, nil
}

// A recovered cluster mends its packs from the lost one's, which had higher floors.
func TestOnlyAThinnedPackThatIsNewerThanTheDisksIsALoss(t *testing.T) {
	a := archive.New(oneFolder{}, oneFolder{}, nil)
	of := history.ArchivedShard{Eras: shardmap.Eras{Line: []shardmap.Era{{ID: 1}}}}
	stub := record.Entry{Epoch: 1, Record: record.Parts{Kind: record.Event, Name: "orders"}.Encode().Stub()}
	volume, err := a.Extend(of, record.Range{To: 1}, [][]record.Entry{{stub}})
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		known shardmap.Archive
		lacks int
	}{
		"unknown":  {shardmap.Archive{}, 1},
		"staged":   {shardmap.Archive{Staged: &shardmap.StagedVolume{Volume: volume}}, 0},
		"accepted": {shardmap.Archive{NextChange: 1, Volumes: []shardmap.Volume{volume}}, 0},
	} {
		r := eventThen(record.Event, nil, 1)
		r.known.Eras, r.known.Shards[0].Archive = of.Eras, c.known
		r.shards[0].pieces, r.shards[0].end, r.shards[0].saved.Next = nil, 1, 1
		if err := r.AddEvicted(a); err != nil {
			t.Fatal(err)
		}
		if contents, err := backup.VerifyParts(r.Parts(), func(*backup.Contents) {}); err != nil || contents.Unaccepted != c.lacks {
			t.Errorf("%s: the backup lacks %v, and gives %v", name, r.Lacks, err)
		}
	}
}
