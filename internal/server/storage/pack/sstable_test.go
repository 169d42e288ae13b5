package pack

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/harborline/tideline/internal/protocol/record"
)

// These benchmarks are the design that was not chosen: a pack as one of Pebble's sstables. See journal/pack-format.md.

func asSSTable(c *Cut, to *objstorage.MemObj) {
	w := sstable.NewWriter(to, sstable.WriterOptions{TableFormat: sstable.TableFormatPebblev2, BlockSize: packLayout.dataBytes, IndexBlockSize: 1 << 20, Compression: sstable.SnappyCompression})
	var k, value []byte
	for name, e := range c.sorted {
		k = binary.BigEndian.AppendUint64(append(append(k[:0], name...), 0), uint64(e.Offset))
		value = append(append(value[:0], e.Record[0]), e.Record[1+len(name):]...)
		must(0, w.Set(k, value))
	}
	must(0, w.Close())
}

// readSSTable opens a table, and returns the records whose keys lie between two. It checks none of them, and makes no pages.
func readSSTable(file *objstorage.MemObj, from, to []byte) (entries []record.Entry) {
	table := must(sstable.NewReader(context.Background(), file, sstable.ReaderOptions{}))
	defer table.Close()
	it := must(table.NewIter(sstable.NoTransforms, nil, to, sstable.AssertNoBlobHandles))
	defer it.Close()
	var records arena
	for kv := it.SeekGE(from, 0); kv != nil; kv = it.Next() {
		k, value := kv.K.UserKey, kv.InPlaceValue()
		name := k[1 : len(k)-9]
		r := append(append(append(records.take(1+len(name)+len(value)), value[0], byte(len(name))), name...), value[1:]...)
		entries = append(entries, record.Entry{Epoch: 1, Offset: record.Offset(binary.BigEndian.Uint64(k[len(k)-8:])), Record: r})
	}
	return entries
}

func BenchmarkSSTable(b *testing.B) {
	for name, payload := range payloads {
		w, file := newWorkload(), new(objstorage.MemObj)
		c := busyCut(w, payload)
		asSSTable(c, file)
		b.Run("SortAndWrite/"+name, func(b *testing.B) {
			b.SetBytes(int64(c.Bytes))
			for b.Loop() {
				file.Abort() // This empties it, and keeps its memory.
				asSSTable(must(NewCut(0, c.Stretches, c.entries)), file)
			}
			b.ReportMetric(float64(file.Size())/float64(c.Bytes), "bytes/byte")
		})
		b.Run("OpenAndReadAStream/"+name, func(b *testing.B) {
			for b.Loop() {
				stream := append([]byte{classEvents}, c.entries[w.IntN(len(c.entries))].Record.Name()...)
				if len(readSSTable(file, append(bytes.Clone(stream), 0), append(stream, 1))) == 0 {
					b.Fatal("the stream has no events")
				}
			}
		})
		b.Run("ReadInOrder/"+name, func(b *testing.B) {
			b.SetBytes(int64(c.Bytes))
			for b.Loop() {
				slices.SortFunc(readSSTable(file, []byte{classEvents}, nil), func(a, b record.Entry) int { return cmp.Compare(a.Offset, b.Offset) })
			}
		})
	}
}
