package machine

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/codec"
)

type savedEntry[Key, Value any] struct {
	_     struct{} `cbor:",toarray"`
	Key   Key
	Value Value
}

// EncodeMap is the section of a machine whose state is one map. Equal maps give the same bytes.
func EncodeMap[Key cmp.Ordered, Value any](m map[Key]Value) []byte {
	entries := make([]savedEntry[Key, Value], 0, len(m))
	for _, key := range slices.Sorted(maps.Keys(m)) {
		entries = append(entries, savedEntry[Key, Value]{Key: key, Value: m[key]})
	}
	return codec.Append(nil, entries)
}

// DecodeMap returns what EncodeMap was given, or an empty map for nil.
func DecodeMap[Key cmp.Ordered, Value any](section []byte) (m map[Key]Value, err error) {
	var entries []savedEntry[Key, Value]
	if section != nil {
		err = codec.Decode(section, &entries)
	}
	m = make(map[Key]Value, len(entries))
	for _, e := range entries {
		m[e.Key] = e.Value
	}
	return m, err
}

// ExportMap is Durable's Export for a machine whose state is one map. fill sets an entry's Data and Places.
func ExportMap[Value any](m map[string]Value, after string, fill func(Value, *api.BackupPart_State)) iter.Seq[*api.BackupPart_State] {
	return func(yield func(*api.BackupPart_State) bool) {
		for _, name := range slices.Sorted(maps.Keys(m)) {
			if name <= after {
				continue
			}
			entry := &api.BackupPart_State{Name: name}
			if fill(m[name], entry); !yield(entry) {
				return
			}
		}
	}
}
