package detector

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// DiskHasStalled reports whether this node's disk is stalled, or has just been. syncingSince is when
// the oldest sync under way began, or 0. A disk that is always slow has not stalled.
func (d *Detector) DiskHasStalled(now, syncingSince time.Duration) bool {
	const timesUsual = 4
	if syncingSince != 0 && now-syncingSince > max(timing.DiskStall, timesUsual*d.load.Syncing()) {
		d.stallCountsUntil = now + timing.DiskStall
	}
	return now < d.stallCountsUntil
}
