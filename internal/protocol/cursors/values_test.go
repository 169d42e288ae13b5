package cursors

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/watch"
)

func put(m *Machine, offset record.Offset, key string, data []byte) {
	m.Apply(record.Entry{Offset: offset, Record: record.New(record.CursorSaved, key, record.Origin{}, false, data)})
}

func TestAListStaysAsItWasTakenWhateverChangesLater(t *testing.T) {
	random, m, now := rand.New(rand.NewPCG(1, 2)), newMachine(), map[string]*api.Value{}
	type taken struct {
		list watch.Snapshot
		want []*api.Value
	}
	var lists []taken
	for offset := range record.Offset(20_000) {
		key := fmt.Sprint(random.IntN(3000))
		if deletes := random.IntN(20_000) < int(offset); deletes {
			put(m, offset, key, nil)
			delete(now, key)
		} else {
			data := bytes.Repeat([]byte{byte(offset)}, 1+random.IntN(1<<random.IntN(16)))
			put(m, offset, key, data)
			now[key] = &api.Value{Key: key, Value: data, Revision: uint64(offset) + 1}
		}
		if offset%100 != 0 {
			continue
		}
		prefix := key[:random.IntN(len(key)+1)]
		next := taken{list: m.List(prefix, m.IsUnsure)}
		for _, key := range slices.Sorted(maps.Keys(now)) {
			if strings.HasPrefix(key, prefix) {
				next.want = append(next.want, now[key])
			}
		}
		lists = append(lists, next)
	}
	for i, l := range lists {
		var got api.Values
		encoded := slices.Concat(watch.Whole(l.list)...)
		if err := got.UnmarshalVT(encoded); err != nil {
			t.Fatal(err)
		}
		same := func(a, b *api.Value) bool {
			return a.Key == b.Key && a.Revision == b.Revision && bytes.Equal(a.Value, b.Value)
		}
		if !slices.EqualFunc(got.Values, l.want, same) {
			t.Fatalf("list %d has %d values, which are not the %d that there were", i, len(got.Values), len(l.want))
		}
		if l.list.Bytes < len(encoded) || l.list.Bytes > len(encoded)+valueOverhead*len(l.want) {
			t.Fatalf("list %d has %d bytes, and states %d", i, len(encoded), l.list.Bytes)
		}
	}
}

func TestListsShareTheValues(t *testing.T) {
	m := newMachine()
	for i := range record.Offset(10_000) {
		put(m, i, fmt.Sprint(i), make([]byte, 1000))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	list := m.List("", m.IsUnsure)
	runtime.ReadMemStats(&after)
	if spent := int(after.TotalAlloc - before.TotalAlloc); spent > list.Bytes/50 {
		t.Errorf("a list of %d bytes took %d", list.Bytes, spent)
	}
}
