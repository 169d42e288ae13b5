package shardlog

import (
	"bytes"
	"runtime"
	"testing"
	"weak"

	"github.com/harborline/tideline/internal/protocol/record"
)

func TestASmallRecordDoesNotKeepALargeBufferAliveForLong(t *testing.T) {
	small := record.New(record.Event, "s", record.Origin{}, false, []byte("x"))
	var w window
	buffer := func() weak.Pointer[byte] {
		envelope := append(make([]byte, 0, 1<<20), small...)
		w.add(1, []record.Record{envelope})
		return weak.Make(&envelope[0])
	}()
	page := w.read(record.Query{Epoch: 1, Range: record.Range{To: 1}, MaxRecords: 10, MaxBytes: 100})
	for range 3 {
		w.detachOld()
	}
	if runtime.GC(); buffer.Value() != nil {
		t.Error("the window or a page that was read from it still holds the buffer")
	}
	if !bytes.Equal(w.at(0).Record, small) || !bytes.Equal(page.Entries[0].Record, small) {
		t.Errorf("the window has %q and the page %q, want %q", w.at(0).Record, page.Entries[0].Record, small)
	}
}
