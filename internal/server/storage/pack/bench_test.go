package pack

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/harborline/tideline/internal/protocol/record"
)

// The benchmarks have one shard of Harborline's load. Their files are in memory, so they
// give the CPU and count the reads. journal/pack-format.md has the figures.
const (
	recordsPerCut, newStreamsPerCut, liveStreams = 44_000, 293, 176
	// A node packs so many records a second, and a shard has so many cuts in a day.
	recordsPerSecond, cutsPerDay = 90_000, 1152
)

type workload struct {
	*rand.Rand
	live  []string
	begun int
	next  record.Offset
}

func newWorkload() *workload {
	w := &workload{Rand: rand.New(rand.NewPCG(1, 2)), live: make([]string, liveStreams)}
	for range w.live {
		w.beginStream()
	}
	return w
}

func (w *workload) beginStream() string {
	w.begun++
	w.live[w.begun%liveStreams] = "wf/" + strconv.FormatUint(w.Uint64(), 36)
	return w.live[w.begun%liveStreams]
}

func randomPayloads(w *workload, b []byte) []byte {
	for len(b) < cap(b) {
		b = append(b, byte(w.Uint32()))
	}
	return b
}

func jsonPayloads(w *workload, b []byte) []byte {
	for size := cap(b); len(b) < size-40; {
		b = fmt.Appendf(b, `{"step":"charge_%d","amount":%d},`, w.IntN(20), w.IntN(1e6))
	}
	return b
}

// busyCut has events of 64 to 1,024 bytes, and a few streams get far more of them than the rest.
func busyCut(w *workload, payload func(*workload, []byte) []byte) *Cut {
	entries := make([]record.Entry, recordsPerCut)
	for i := range entries {
		if i%(recordsPerCut/newStreamsPerCut) == 0 {
			w.beginStream()
		}
		stream, data := w.live[w.IntN(1+w.IntN(liveStreams))], payload(w, make([]byte, 0, int(64*math.Pow(16, w.Float64()))))
		origin := record.Origin{Producer: w.Uint64N(1500) + 1, Sequence: uint64(i), Floor: uint64(i)}
		entries[i] = record.Entry{Epoch: 1, Offset: w.next + record.Offset(i), Record: record.New(record.Event, stream, origin, false, data)}
	}
	return w.cutOf(entries)
}

func (w *workload) cutOf(entries []record.Entry) *Cut {
	w.next += recordsPerCut
	return must(NewCut(0, []record.Stretch{{Epoch: 1, Range: record.Range{From: w.next - recordsPerCut, To: w.next}}}, entries))
}

// busyDirectory has the streams of so many busy cuts, with only the first and last event of each.
func busyDirectory(w *workload, cuts int, reads *int) (d Directory) {
	const fanOut = 8 // There is a table for each digit of the count in this base.
	var counts []int
	for cut := 1; cut <= cuts; cut++ {
		streams := append([]string{}, w.live...)
		for range newStreamsPerCut {
			streams = append(streams, w.beginStream())
		}
		entries := make([]record.Entry, 2*len(streams))
		for i := range entries {
			offset := w.next + record.Offset(i*(recordsPerCut/len(entries)))
			entries[i] = record.Entry{Epoch: 1, Offset: offset, Record: record.New(record.Event, streams[i%len(streams)], record.Origin{}, false, make([]byte, w.IntN(256)))}
		}
		d, counts = withCut(d, w.cutOf(entries), tableLayout), append(counts, cut-1)
		unit := fanOut
		for cut%unit == 0 {
			unit *= fanOut
		}
		kept := slices.Index(counts, cut-cut%unit)
		s := &source{bytes: written(func(to io.Writer, l layout) error { return d[kept:].merge(to, 0, 0, nil, l) }, tableLayout), reads: reads}
		d, counts = append(d[:kept], must(OpenTable(s, s.size()))), counts[:kept+1]
	}
	return d
}

func streamQuery(c *Cut, of record.Entry) record.Query {
	return record.Query{Epoch: 1, Range: c.Range(), Filter: record.Filter{Class: record.Stream, Name: string(of.Record.Name())}, MaxRecords: 2048, MaxBytes: 256 << 10}
}

var payloads = map[string]func(*workload, []byte) []byte{"random": randomPayloads, "json": jsonPayloads}

func BenchmarkSortAndWriteACut(b *testing.B) {
	for name, payload := range payloads {
		b.Run(name, func(b *testing.B) {
			c := busyCut(newWorkload(), payload)
			b.SetBytes(int64(c.Bytes))
			var out bytes.Buffer
			for b.Loop() {
				out.Reset()
				sorted := must(NewCut(0, c.Stretches, c.entries))
				must(0, sorted.WritePack(&out))
				must(0, sorted.Verify(must(OpenPack(Bytes(out.Bytes()), int64(out.Len()))), io.Discard))
			}
			b.ReportMetric(b.Elapsed().Seconds()/float64(b.N)/recordsPerCut*recordsPerSecond, "cores/node")
			b.ReportMetric(float64(out.Len())/float64(c.Bytes), "bytes/byte")
		})
	}
}

func BenchmarkOpenAndReadAStream(b *testing.B) {
	for name, payload := range payloads {
		b.Run(name, func(b *testing.B) {
			w := newWorkload()
			c := busyCut(w, payload)
			s, events := &source{bytes: written(c.writePack, packLayout), reads: new(int)}, 0
			for b.Loop() {
				q := streamQuery(c, c.entries[w.IntN(len(c.entries))])
				events += len(must(must(OpenPack(s, s.size())).page(q)).Entries)
			}
			b.ReportMetric(float64(events)/float64(b.N), "events/op")
			b.ReportMetric(float64(*s.reads)/float64(b.N), "reads/op")
		})
	}
}

func BenchmarkReadAPackInOrder(b *testing.B) {
	for name, payload := range payloads {
		b.Run(name, func(b *testing.B) {
			c := busyCut(newWorkload(), payload)
			file := written(c.writePack, packLayout)
			b.SetBytes(int64(c.Bytes))
			for b.Loop() {
				p := must(openPack(file))
				for q := (record.Query{Epoch: 1, Range: c.Range(), MaxRecords: 2048, MaxBytes: 256 << 10}); q.Range.From < q.Range.To; {
					q.Range.From = must(p.page(q)).Next
				}
			}
		})
	}
}

// The counts of cuts have no digit that is 0, which is the worst for a look-up. The month takes a minute to build.
func BenchmarkHeadOfANewStream(b *testing.B) {
	for name, cuts := range map[string]int{"day": 0o2211, "month": 0o77777} {
		b.Run(name, func(b *testing.B) {
			w, reads := newWorkload(), new(int)
			d := busyDirectory(w, cuts, reads)
			*reads = 0
			for b.Loop() {
				if must(d.head("wf/"+strconv.FormatUint(w.Uint64(), 36))) != 0 {
					b.Fatal("a new stream has a head")
				}
			}
			var size int64
			for _, t := range d {
				size += t.file.source.(*source).size()
			}
			b.ReportMetric(float64(*reads)/float64(b.N), "reads/op")
			b.ReportMetric(float64(size)/float64(w.begun), "bytes/stream")
		})
	}
}

// This also counts the making up of the cuts, so it overstates.
func BenchmarkKeepADaysDirectory(b *testing.B) {
	const shardsPerNode = 154
	for b.Loop() {
		busyDirectory(newWorkload(), cutsPerDay, new(int))
	}
	b.ReportMetric(b.Elapsed().Seconds()/float64(b.N)*shardsPerNode/86400, "cores/node")
}
