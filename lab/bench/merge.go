package bench

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/load"
	"github.com/harborline/tideline/lab/bench/report"
)

const (
	// partsBytesAhead is how far the parts' records are read ahead, all together.
	partsBytesAhead = 1 << 30
	// Beyond mostCheckers, they would wait for the one goroutine that gathers the figures.
	mostCheckers = 12
	// The checkers' entries are most of the heap, and have no pointers, so collecting often costs little.
	mergeGCPercent = 30
)

// A Part is one of several runs, usually on several machines, that share a
// workload and a running cluster. Each reads back its share of the shards.
type Part struct {
	Share load.Share
	// Start is the same for all parts. Each reads its wall clock once, to find
	// that moment on its monotonic clock.
	Start time.Time
	// Skew bounds how far this machine's clock is from the true time, all through the run.
	Skew time.Duration
	// Records gets what the part's clients sent and got.
	Records io.Writer
}

// Merge checks the records of all the parts of a run, and reports on them as one.
func Merge(records []io.Reader, progress io.Writer) (*report.Report, error) {
	var all header
	streams := make([]io.Reader, len(records))
	for i, part := range records {
		stream := bufio.NewReader(part)
		var h header
		line, err := stream.ReadBytes('\n')
		if err != nil || json.Unmarshal(line, &h) != nil || h.Plan == nil {
			return nil, fmt.Errorf("file %d does not hold the records of a part", i+1)
		}
		if i == 0 {
			all = h
		}
		switch index := h.Share.Index; {
		case !reflect.DeepEqual(h.Plan, all.Plan):
			return nil, fmt.Errorf("file %d is from another run than the first", i+1)
		case h.Share.Of != len(records):
			return nil, fmt.Errorf("the run had %d parts, but there are %d files", h.Share.Of, len(records))
		case index < 0 || index >= len(streams) || streams[index] != nil:
			return nil, fmt.Errorf("file %d repeats part %d", i+1, index+1)
		}
		streams[h.Share.Index], all.Skew = stream, max(all.Skew, h.Skew)
	}
	if os.Getenv("GOGC") == "" {
		defer debug.SetGCPercent(debug.SetGCPercent(mergeGCPercent))
	}
	j := newJudge(all, min(max(runtime.GOMAXPROCS(0)-1, 1), mostCheckers), progress)
	if err := history.Merge(streams, partsBytesAhead/int64(len(streams)), j.take); err != nil {
		return nil, err
	}
	return j.finish(), nil
}
