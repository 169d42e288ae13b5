package server

import (
	"fmt"
	"time"

	"github.com/harborline/tideline/internal/protocol/stamp"
	"github.com/harborline/tideline/internal/server/stampfile"
)

// openStamps returns the sink for a node's stamps, which is nil unless StampDir is set, and what closes it.
func (c Config) openStamps(l *eventLoop) (_ stamp.Sink, closeFile func(), _ error) {
	if c.StampDir == "" {
		return nil, func() {}, nil
	}
	file, err := stampfile.Create(c.StampDir, c.Node.Addr)
	if err != nil {
		return nil, nil, fmt.Errorf("--stamps: %w", err)
	}
	for i := range l.arrivals {
		l.arrivals[i].timed = true
	}
	l.poller.ReportSpells(file.AddSpell)
	sink := func(s stamp.Stamp) {
		var sinceRead time.Duration
		// A request has no offset when it is read, so nobody knew then whether it was in the sample. Only a turn numbers it.
		if s.Point == stamp.Numbered && l.inputs.readAt != 0 {
			sinceRead = now() - l.inputs.readAt
		}
		at := time.Now()
		file.Add(s, at)
		if sinceRead > 0 {
			s.Point = stamp.Read
			file.Add(s, at.Add(-sinceRead))
		}
	}
	return sink, func() {
		if err := file.Close(); err != nil {
			c.Log.Warn("some stamps were not saved", "error", err)
		}
	}, nil
}
