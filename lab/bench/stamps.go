package bench

import (
	"os"
	"time"

	"github.com/harborline/tideline/internal/server/stampfile"
	"github.com/harborline/tideline/lab/bench/report"
)

// askForStamps returns the environment in which nodes write their stamps. A build that has none ignores it.
func (r *run) askForStamps() (env []string, err error) {
	if !r.Stamps {
		return nil, nil
	}
	// In memory they count as no write to the disk that is being timed.
	r.stampDir, err = os.MkdirTemp("/dev/shm", "tideline-stamps-")
	if err != nil {
		r.stampDir, err = os.MkdirTemp("", "tideline-stamps-")
	}
	return []string{"TIDELINE_STAMPS=" + r.stampDir}, err
}

func (r *run) readStamps(figures *report.Collector) error {
	if r.stampDir == "" {
		return nil
	}
	return stampfile.ReadAll(r.stampDir, func(b *stampfile.Batch) {
		at := func(unixNanos int64) time.Duration { return r.own.Clock.At(time.Unix(0, unixNanos)) }
		for _, s := range b.Stamps {
			figures.AddStamp(b.Addr, at(s.At), s.Stamp)
		}
		for _, s := range b.Spells {
			figures.AddSpell(b.Addr, at(s.At), s.Spell)
		}
	})
}
