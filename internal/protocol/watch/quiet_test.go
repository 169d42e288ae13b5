package watch

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/internal/protocol/record"
)

func TestTagsPassNoRecordOfANameAndAllOthersWhileTheyAreKept(t *testing.T) {
	const perSweep, names = 7, 40
	random := rand.New(rand.NewPCG(1, 2))
	var seen touched
	var log []string
	for offset := range record.Offset(5 * tagSweeps * perSweep) {
		log = append(log, fmt.Sprint("stream", random.IntN(names)))
		seen.note(record.Entry{Offset: offset, Record: record.New(record.Event, log[offset], record.Origin{}, false, nil)}, uint64(offset)/perSweep)

		name, cursor := fmt.Sprint("stream", random.IntN(names)), record.Offset(random.IntN(len(log)+1))
		first := cursor
		for first <= offset && log[first] != name {
			first++
		}
		got := seen.firstTagged(cursor, ^ofRegistry, tagOf(xxhash.Sum64String(name)))
		if kept := uint64(offset+1-cursor) <= tagSweeps*perSweep; got != first && (kept || got != cursor) {
			t.Fatalf("with %d records, %s goes from %d to %d, and its first is at %d", len(log), name, cursor, got, first)
		}
	}
	if tags := uint64(len(seen.older) + len(seen.newer)); tags > 2*(tagSweeps+1)*perSweep {
		t.Errorf("%d tags are kept", tags)
	}
}
