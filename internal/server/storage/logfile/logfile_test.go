package logfile

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/harborline/tideline/internal/protocol/record"
)

const salt = 0x1234_5678_9abc_def0

// build returns a file that is one span, with a record for each name.
func build(names []string, perBatch int) (file []byte, batches []Batch, index Index) {
	var next record.Offset
	for chunk := range slices.Chunk(names, perBatch) {
		run := record.Run{Shard: 1, Epoch: 2, First: next}
		for _, name := range chunk {
			run.Records = append(run.Records, record.New(record.Kind(len(name)%2), name, record.Origin{}, false, []byte("data")))
		}
		b := Encode(nil, salt, int64(len(file)), []record.Run{run})
		index.Add(b, nil)
		file, batches, next = append(file, b.Bytes...), append(batches, b), run.End()
	}
	return file, batches, index
}

type memoryLog []byte

func (m memoryLog) Gather(dst []byte, pieces []Piece) error {
	return Gather(bytes.NewReader(m), dst, pieces)
}

func readAll(s Span, file, sidecar []byte, f record.Filter) (page record.Page, err error) {
	var r Reader
	q := record.Query{Range: s.Range, Filter: f, MaxRecords: 1 << 30, MaxBytes: 1 << 30}
	for page.Next = s.From; page.Next < s.To && err == nil; {
		err = r.Read(s, memoryLog(file), bytes.NewReader(sidecar), q, &page)
	}
	return page, err
}

func readAllBackward(s Span, file, sidecar []byte, f record.Filter) (page record.Page, err error) {
	var r Reader
	q := record.Query{Range: s.Range, Filter: f, Backward: true, MaxRecords: 1 << 30, MaxBytes: 1 << 30}
	for page.Next = s.To; page.Next > s.From && err == nil; {
		err = r.Read(s, memoryLog(file), bytes.NewReader(sidecar), q, &page)
	}
	slices.Reverse(page.Entries)
	return page, err
}

func TestEveryFlippedBitCostsOneBatch(t *testing.T) {
	file, batches, index := build([]string{"a", "bb", "c", "dd", "e", "ff"}, 2)
	for _, victim := range batches {
		for bit := victim.Pos * 8; bit < victim.End()*8; bit++ {
			file[bit/8] ^= 1 << (bit % 8)
			found := Scan(bytes.NewReader(file), index.End, salt, func(b Batch) {
				if b.Pos == victim.Pos {
					t.Fatalf("a flip of bit %d passed", bit)
				}
			})
			if want := index.End - int64(len(victim.Bytes)); found.Intact != want {
				t.Fatalf("a flip of bit %d left %d bytes intact, want %d", bit, found.Intact, want)
			}
			file[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func TestEveryFlippedBitInASidecarIsFound(t *testing.T) {
	_, _, index := build(slices.Repeat([]string{"a", "bb"}, blockRows/2+1), 10)
	sidecar, _ := index.Sidecar(salt)
	for bit := range len(sidecar) * 8 {
		sidecar[bit/8] ^= 1 << (bit % 8)
		if _, err := new(SidecarReader).Check(bytes.NewReader(sidecar), int64(len(sidecar)), salt); err == nil {
			t.Fatalf("a flip of bit %d passed", bit)
		}
		sidecar[bit/8] ^= 1 << (bit % 8)
	}
}

type badSector struct {
	*bytes.Reader
	pos int64
}

func (b badSector) ReadAt(p []byte, pos int64) (int, error) {
	if pos <= b.pos && b.pos < pos+int64(len(p)) {
		return 0, syscall.EIO
	}
	return b.Reader.ReadAt(p, pos)
}

func TestScanPassesABadSector(t *testing.T) {
	file, _, index := build(slices.Repeat([]string{"name"}, 200_000), 10)
	found := Scan(badSector{bytes.NewReader(file), windowBytes + 5}, index.End, salt, func(Batch) {})
	if lost := index.End - found.Intact; found.End != index.End || lost < pageBytes || lost > 2*pageBytes {
		t.Fatalf("lost %d bytes, and stopped at %d of %d", lost, found.End, index.End)
	}
}

// The salt of the next good batch may lie across the edge of the window.
func TestScanFindsABatchAfterAnyGap(t *testing.T) {
	runs := []record.Run{{Records: []record.Record{record.New(record.Event, "a", record.Origin{}, false, nil)}}}
	for gap := int64(windowBytes - 2*saltBytes); gap < windowBytes+saltBytes; gap++ {
		b := Encode(nil, salt, gap, runs)
		file := append(make([]byte, gap), b.Bytes...)
		if found := Scan(bytes.NewReader(file), b.End(), salt, func(Batch) {}); found.End != b.End() {
			t.Fatalf("missed a batch at %d", gap)
		}
	}
}

func TestFiltersAgainstANaiveSearch(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 10 {
		zipf, names := rand.NewZipf(rng, 1.1, 1, 500), make([]string, 1+rng.IntN(6000))
		for i := range names {
			names[i] = fmt.Sprint(zipf.Uint64())
		}
		file, _, index := build(names, 7)
		sidecar, sum := index.Sidecar(salt)
		all, err := readAll(sum.Spans[0], file, sidecar, record.Filter{})
		if err != nil || len(all.Entries) != len(names) {
			t.Fatalf("read %d of %d records: %v", len(all.Entries), len(names), err)
		}
		for i := range 3 * 200 {
			f := record.Filter{Class: record.Class(1 + i%3), Name: fmt.Sprint(i / 3)}
			want := slices.DeleteFunc(slices.Clone(all.Entries), func(e record.Entry) bool { return !f.Matches(e.Record) })
			for _, s := range []Span{index.Spans[0], sum.Spans[0]} {
				for _, read := range []func(Span, []byte, []byte, record.Filter) (record.Page, error){readAll, readAllBackward} {
					got, err := read(s, file, sidecar, f)
					if err != nil || !slices.EqualFunc(got.Entries, want, func(a, b record.Entry) bool { return a.Offset == b.Offset }) {
						t.Fatalf("%+v found %d records, want %d: %v", f, len(got.Entries), len(want), err)
					}
				}
			}
		}
	}
}

// The fuzzer can't guess a checksum, so its bytes are also tried inside a good one.
func FuzzScan(f *testing.F) {
	file, _, _ := build([]string{"a", "bb"}, 2)
	f.Add(file)
	f.Add(file[headerBytes : len(file)-sumBytes])
	f.Fuzz(func(t *testing.T, b []byte) {
		file := le.AppendUint32(le.AppendUint64(nil, salt), uint32(len(b)))
		file = Seal(append(file, b...), 0, seedAt(salt, 0))
		for _, file := range [][]byte{b, file} {
			var index Index
			Scan(bytes.NewReader(file), int64(len(file)), salt, func(b Batch) { index.Add(b, nil) })
			sidecar, _ := index.Sidecar(salt)
			sum, err := new(SidecarReader).Check(bytes.NewReader(sidecar), int64(len(sidecar)), salt)
			if err != nil {
				t.Fatal(err)
			}
			for _, s := range sum.Spans {
				if page, err := readAll(s, file, sidecar, record.Filter{}); err != nil || len(page.Entries) != s.count() {
					t.Fatalf("read %d records of %v: %v", len(page.Entries), s.Range, err)
				}
			}
		}
	})
}

func FuzzSidecar(f *testing.F) {
	file, _, index := build([]string{"a", "bb", "c"}, 2)
	sidecar, _ := index.Sidecar(salt)
	f.Add(sidecar)
	f.Fuzz(func(t *testing.T, b []byte) {
		if b = bytes.Clone(b); len(b) >= 4 && summarySize(int64(le.Uint32(b))) <= int64(len(b)) {
			Seal(b[:summarySize(int64(le.Uint32(b)))-sumBytes], 0, seedAt(salt, 0))
		}
		_, _ = new(SidecarReader).Check(bytes.NewReader(b), int64(len(b)), salt)
		sum, _ := new(SidecarReader).Summary(bytes.NewReader(b), int64(len(b)), salt)
		for _, s := range sum.Spans {
			for class := range record.Prefix + 1 {
				_, _ = readAll(s, file, b, record.Filter{Class: class, Name: "a"})
			}
		}
	})
}

// A new file overwrites an old one, and each bit of lost says whether a piece of it failed to reach the disk.
func FuzzScanOfARecycledFile(f *testing.F) {
	f.Add([]byte{9, 9, 9, 9}, []byte{9, 9}, uint64(0))
	f.Add([]byte{200, 0, 31}, []byte{200, 0, 77, 5}, uint64(0b1010))
	f.Fuzz(func(t *testing.T, oldSizes, newSizes []byte, lost uint64) {
		const pieceBytes = 32
		write := func(salt uint64, sizes []byte) (file []byte, batches []Batch) {
			for i, size := range sizes {
				r := record.New(record.Event, "a", record.Origin{}, false, make([]byte, size))
				b := Encode(nil, salt, int64(len(file)), []record.Run{{First: record.Offset(i), Records: []record.Record{r}}})
				file, batches = append(file, b.Bytes...), append(batches, b)
			}
			return file, batches
		}
		file, _ := write(salt^1<<40, oldSizes) // The checksums' seeds are the same, which is the worst case.
		fresh, written := write(salt, newSizes)
		file = append(file, make([]byte, max(len(fresh)-len(file), 0))...)
		for i, b := range fresh {
			if lost>>(i/pieceBytes%64)&1 == 0 {
				file[i] = b
			}
		}
		var found, want []int64
		Scan(bytes.NewReader(file), int64(len(file)), salt, func(b Batch) { found = append(found, b.Pos) })
		for _, b := range written {
			if bytes.Equal(file[b.Pos:b.End()], b.Bytes) {
				want = append(want, b.Pos)
			}
		}
		if !slices.Equal(found, want) {
			t.Fatalf("found batches at %v, and whole new ones are at %v", found, want)
		}
	})
}

func TestTheNextFilesIndexDoesNotGrow(t *testing.T) {
	_, batches, last := build(slices.Repeat([]string{"a"}, 5000), 10)
	next := last.Next()
	next.Add(batches[0], nil)
	first := &next.Spans[0].slots[0]
	for _, b := range batches[1:] {
		next.Add(b, nil)
	}
	if first != &next.Spans[0].slots[0] {
		t.Error("as many records as the last file had made the index move")
	}
}
