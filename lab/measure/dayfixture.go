package main

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/server/storage"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// The day's fixture has the files, spans and streams that an average node of Harborline's five
// gathers in a day. But each of those streams has one event of one byte, and only -day-gb of events have Harborline's sizes. So 3.4 TB
// become a few GB, and there are far fewer packs: storage's BenchmarkOpenPacks has a day's. The three nodes share the log by hard links.
const (
	dayShards, busyShards = 256, 154
	streamsPerFile        = 1037
	// fileGap is the time between two files' numbers, in microseconds.
	fileGap = 1_728_000

	// largeShard has a third of the bytes, in about 150 packs, and the streams that are replayed.
	largeShard                  = 0
	replayStreams, replayEvents = 50, 100
)

// A replayed stream is spread over the history divided by one of these. In the first case each event has a pack to
// itself. The second has about 20 packs, as a workflow of ten minutes has at Harborline's peak.
var replaySpreads = []int{1, 7}

func replayStream(spread, number int) string {
	return streamBelow(fmt.Sprintf("bulk/%d/replay-%d", number*4, spread), largeShard+1)
}

// streamIn returns the first name with a prefix that is in one of the shards with history.
func streamIn(prefix string) string { return streamBelow(prefix, busyShards) }

func streamBelow(prefix string, shards uint32) string {
	for i := 0; ; i++ {
		if name := prefix + "-" + strconv.Itoa(i); api.ShardOf(name, dayShards) < shards {
			return name
		}
	}
}

// writeDay fills the data directories of a cluster that has never run.
func writeDay(config localcluster.Config, files, bulkBytes int) error {
	_, err := makeUp(config, func(stores []*storage.Store, members []shardmap.Member) (*shardmap.Map, error) {
		var ends [dayShards]record.Offset
		load := newDayLoad(files, bulkBytes)
		for number := range files {
			if err := writeDayFile(config.Dir, uint64(number+1), load.runs(number, &ends)); err != nil {
				return nil, err
			}
		}
		m := past{shards: dayShards, retention: timing.Retention, epochs: 1}.makeMap(members, func(shard record.ShardID, epoch int) record.Offset {
			return record.Offset(epoch) * ends[shard]
		})
		for shard, end := range ends[:busyShards] {
			data := emptyCheckpoint(m.Shards[shard], end)
			for _, store := range stores {
				await(func(done func()) { store.SaveCheckpoint(record.ShardID(shard), end, data, done) })
			}
		}
		return m, nil
	})
	return err
}

// A dayLoad makes up the records of the files.
type dayLoad struct {
	*rand.Rand
	bytes *rand.ChaCha8
	// Each file has bulkBytes of payloads in long-lived streams, of which large are in largeShard.
	bulkBytes     int
	large, others []string
	// replayed has, by file, the streams to be replayed that have an event in it.
	replayed map[int][]string
}

func newDayLoad(files, bulkBytes int) *dayLoad {
	l := &dayLoad{Rand: rand.New(rand.NewPCG(1, 2)), bytes: rand.NewChaCha8([32]byte{}), bulkBytes: bulkBytes / files, replayed: map[int][]string{}}
	for i := range 200 {
		l.large = append(l.large, streamBelow(fmt.Sprintf("bulk/%d/", i), largeShard+1))
	}
	for i := range 6000 {
		l.others = append(l.others, streamIn(fmt.Sprint("other/", i)))
	}
	for _, spread := range replaySpreads {
		for number := range replayStreams {
			name, first := replayStream(spread, number), number%spread*files/spread
			for event := range replayEvents {
				file := first + event*(files/spread)/replayEvents
				l.replayed[file] = append(l.replayed[file], name)
			}
		}
	}
	return l
}

// runs returns one file's records, and moves the shards' ends past them.
func (l *dayLoad) runs(file int, ends *[dayShards]record.Offset) (runs []record.Run) {
	var records [busyShards][]record.Record
	var payload [1024]byte
	add := func(name string, size int) int {
		shard := api.ShardOf(name, dayShards)
		sequence := uint64(ends[shard]) + uint64(len(records[shard])) + 1
		_, _ = l.bytes.Read(payload[:size]) // It never fails.
		records[shard] = append(records[shard], record.New(record.Event, name, record.Origin{Producer: 1, Sequence: sequence, Floor: sequence}, false, payload[:size]))
		return size
	}
	size := func() int { return int(64 * math.Pow(16, l.Float64())) }
	for range streamsPerFile {
		add(streamIn("wf/"+strconv.FormatUint(l.Uint64(), 36)), 1)
	}
	for _, name := range l.replayed[file] {
		add(name, size())
	}
	for left := l.bulkBytes; left > 0; {
		names := [...][]string{l.large, l.others, l.others}[l.IntN(3)]
		left -= add(names[l.IntN(len(names))], size())
	}
	for shard, records := range records {
		if len(records) > 0 {
			runs = append(runs, record.Run{Shard: record.ShardID(shard), Epoch: 1, First: ends[shard], Records: records})
			ends[shard] += record.Offset(len(records))
		}
	}
	return runs
}

// writeDayFile writes a closed log file and its sidecar as a Store would, without its 100,000 syncs.
func writeDayFile(dir string, number uint64, runs []record.Run) error {
	salt := number * 0x9e3779b97f4a7c15
	batch := logfile.Encode(nil, salt, 0, runs)
	var index logfile.Index
	index.Add(batch, nil)
	sidecar, _ := index.Sidecar(salt)
	stem := func(node int) string {
		return filepath.Join(dir, fmt.Sprint("node", node), "log", fmt.Sprintf("%012d-%016x", number*fileGap, salt))
	}
	for suffix, contents := range map[string][]byte{".log": batch.Bytes, ".idx": sidecar} {
		path := stem(0) + suffix
		if err := errors.Join(os.WriteFile(path, contents, 0o600), os.Link(path, stem(1)+suffix), os.Link(path, stem(2)+suffix)); err != nil {
			return err
		}
	}
	// Without the stamp of storage/startcheck.go, each start would read the whole log.
	var info unix.Stat_t
	if err := unix.Stat(stem(0)+".log", &info); err != nil {
		return err
	}
	return os.Chtimes(stem(0)+".idx", time.Time{}, time.Unix(info.Ctim.Unix()).Add(-time.Minute))
}

// emptyCheckpoint returns a checkpoint at the end of a shard's first epoch, so that a start
// needn't replay the day. It has format 5, which every release must go on reading.
func emptyCheckpoint(shard *shardmap.Shard, end record.Offset) []byte {
	var c struct {
		Format    int           `cbor:"1,keyasint"`
		Next      record.Offset `cbor:"2,keyasint"`
		Epoch     record.Epoch  `cbor:"3,keyasint"`
		Producers []byte        `cbor:"4,keyasint"`
		Index     struct {
			Epochs shardmap.Epochs `cbor:"1,keyasint"`
			End    record.Offset   `cbor:"2,keyasint"`
		} `cbor:"8,keyasint"`
	}
	c.Format, c.Next, c.Epoch, c.Producers, c.Index.End = 5, end, shard.Open().Epoch, []byte{0}, end
	first, _, _ := shard.Segment(1)
	c.Index.Epochs.Add(first, 0)
	return codec.Append(nil, &c)
}
