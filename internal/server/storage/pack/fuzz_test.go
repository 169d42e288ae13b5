package pack

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

func FuzzBlock(f *testing.F) {
	var seed blockBuilder
	for i, name := range []string{"a", "a", "ab", "b"} {
		seed.add(key{[]byte(name), record.Offset(i)}, []byte("value"), nil)
	}
	f.Add(seed.bytes)
	f.Fuzz(func(t *testing.T, b []byte) {
		if _, err := new(blockReader).unseal(logfile.Seal(slices.Clone(b), 0, 7), 7); err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
		entries, err := new(blockReader).decode(b)
		if err != nil {
			return
		}
		var rebuilt blockBuilder
		for _, e := range entries {
			rebuilt.add(e.key, e.value, nil)
		}
		sealed, _ := sealBlock(nil, rebuilt.bytes, 7, true)
		again := must(new(blockReader).decode(must(new(blockReader).unseal(sealed, 7))))
		if !slices.EqualFunc(entries, again, func(a, b entry) bool { return a.compare(b.key) == 0 && bytes.Equal(a.value, b.value) }) {
			t.Fatalf("%v came back as %v", entries, again)
		}
	})
}

// blockEnds finds the blocks of a sound file, the description and the footer included, by their checksums.
func blockEnds(b []byte) (ends []int) {
	salt := le.Uint64(b[len(b)-footerBytes:])
	for from, to := 0, 1; to <= len(b)-footerBytes; to++ {
		if _, ok := logfile.Unseal(b[from:to], seedAt(salt, int64(from))); ok {
			from, ends = to, append(ends, to)
		}
	}
	return ends
}

// FuzzFile changes a sound file and then mends its checksums, as a bug in a writer might. Random
// bytes would get no further than the first checksum. No reader may panic or hang, or call it anything but damaged.
func FuzzFile(f *testing.F) {
	c := newHistory(6).cut(25)
	files, ends := filesOf(c, tinyLayout), map[string][]int{}
	for kind, b := range files {
		ends[kind] = blockEnds(b)
		f.Add(kind == "pack", uint16(len(b)-60), []byte{1})
		f.Add(kind == "pack", uint16(3), []byte{0x80, 0xff})
	}
	f.Fuzz(func(t *testing.T, isPack bool, at uint16, patch []byte) {
		kind := map[bool]string{true: "pack", false: "table"}[isPack]
		b, from := slices.Clone(files[kind]), 0
		copy(b[int(at)%len(b):], patch)
		for _, to := range ends[kind] {
			logfile.Seal(b[:to-4], from, seedAt(le.Uint64(b[len(b)-footerBytes:]), int64(from)))
			from = to
		}
		logfile.Seal(b[:len(b)-4], from, 0)

		_, salvage := Salvage(b)
		errs := []error{checks[kind](b), salvage}
		if p, err := openPack(b); err == nil {
			for h := newHistory(uint64(at)); len(errs) < 20; {
				q, _ := h.query(c)
				page, err := p.page(q)
				if errs = append(errs, err); slices.ContainsFunc(page.Entries, func(e record.Entry) bool { return !q.Filter.Matches(e.Record) }) {
					t.Fatalf("%+v gave %v", q, page)
				}
			}
		}
		if table, err := openTable(b); err == nil {
			d := Directory{table}
			_, head := d.head("a")
			errs = append(errs, head, d.Merge(io.Discard, 0, 0))
		}
		for _, err := range errs {
			if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrFormat) {
				t.Fatal(err)
			}
		}
	})
}
