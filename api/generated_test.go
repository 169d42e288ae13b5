package api

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
)

// The generator lets a map's key or value run on past its entry, and `make generate` mends that.
// Otherwise each of thousands of small entries could copy the same megabytes.
func TestAMapsKeyOrValueEndsWithItsEntry(t *testing.T) {
	const metaField = 5
	for _, part := range []protowire.Number{1, 2} {
		entry := protowire.AppendVarint(protowire.AppendTag(nil, part, protowire.VarintType), 100) // It is taken for a length.
		encoded := protowire.AppendBytes(protowire.AppendTag(nil, metaField, protowire.BytesType), entry)
		encoded = protowire.AppendBytes(protowire.AppendTag(encoded, 1000, protowire.BytesType), make([]byte, 100))
		if in := new(Instance); in.UnmarshalVT(encoded) == nil || in.UnmarshalVTUnsafe(encoded) == nil {
			t.Errorf("an entry of %d bytes gave %q", len(entry), in.Meta)
		}
	}
}

func TestEveryGeneratedMapIsBoundedByItsEntry(t *testing.T) {
	files, _ := filepath.Glob("*_vtproto.pb.go")
	entries := regexp.MustCompile(`(?s)entryPreIndex := iNdEx\n.*?iNdEx = entryPreIndex\n`)
	byTheMessage := regexp.MustCompile(`if post\w+ > l \{`)
	found := 0
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, decoder := range entries.FindAll(text, -1) {
			if found++; byTheMessage.Match(decoder) {
				t.Errorf("%s has %q in the decoder of a map: see `make generate`", file, byTheMessage.Find(decoder))
			}
		}
	}
	if found == 0 {
		t.Error("the generator has changed, and this test no longer finds its decoders of maps")
	}
}
