package check

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
)

// ageError is how much younger than it is a record may seem to a disk that got it
// by repair: the age that a peer states doesn't count the page's time on its way.
const ageError = time.Second

// history checks L3, that no record goes early. The horizon passes a record only
// once it is older than the retention, or once the records that are at least as new
// have filled some disk's limit on retained bytes. No disk drops a record before that.
type history struct {
	*ledger
	// stored has all that each disk has synced, if there is a limit on retained bytes.
	stored map[uint64][]storedRun
}

type storedRun struct {
	shard  record.ShardID
	bytes  uint64
	synced time.Duration
	// written is when its newest record was. That is before synced only for a backfill.
	written time.Duration
}

// Stored notes that a run takes room on the disk with this serial number. A backfilled
// run counts as being as old as its records, whatever age the protocol gave it.
func (c *Checker) Stored(serial uint64, run record.Run, backfilled bool) {
	h := c.history
	if h.waived || h.MaxBytes == 0 {
		return
	}
	stored := storedRun{shard: run.Shard, synced: h.Now()}
	for i, r := range run.Records {
		stored.bytes += uint64(len(r))
		e := h.numbered[position{run.Shard, run.Epoch, run.First + record.Offset(i)}]
		if e == nil {
			continue // Forgotten, and so older than any record that is retained.
		}
		if backfilled {
			stored.written = max(stored.written, e.appended+ageError)
		} else {
			e.appended, stored.written = h.Now(), h.Now()
		}
	}
	h.stored[serial] = append(h.stored[serial], stored)
}

// Dropped checks a run that a disk has deleted.
func (c *Checker) Dropped(run record.Run) {
	h := c.history
	if h.waived {
		return
	}
	horizon := h.shards[run.Shard].horizon
	for offset := max(run.First, horizon); offset < min(run.End(), h.next(run.Shard)); offset++ {
		if e := h.at(run.Shard, offset); e.Epoch == run.Epoch {
			h.failf("L3", "a disk dropped %v, and the horizon is only at %d", e, horizon)
		}
	}
}

func (c *history) trimmed(shard record.ShardID, horizon record.Offset) {
	s := &c.shards[shard]
	if horizon <= s.horizon {
		return
	}
	c.commit(shard, horizon)
	var youngest *entry // Of those that are within the retention.
	for _, e := range c.from(shard, s.horizon)[:horizon-s.horizon] {
		e.trimmed = c.Now()
		if c.Now()-e.safe < c.Retention {
			youngest = e
		}
	}
	s.horizon = horizon
	if youngest == nil {
		return
	}
	age := c.Now() - youngest.safe
	if c.MaxBytes == 0 {
		c.failf("L3", "%v was trimmed at the age of %v, and the retention is %v", youngest, age, c.Retention)
	}
	if most := c.mostStoredSince(youngest.proposed); most <= c.MaxBytes {
		c.failf("L3", "%v was trimmed at the age of %v, though no disk has over %d bytes that are as new, and the limit is %d",
			youngest, age, most, c.MaxBytes)
	}
}

// mostStoredSince returns the most bytes that one disk has of records written since a time.
// Repair dates a page by the record that follows it, so each shard may have one page of
// older records that passes for new.
func (c *history) mostStoredSince(since time.Duration) (most uint64) {
	for _, runs := range c.stored {
		var bytes uint64
		misdated := make([]uint64, c.Shards)
		for _, run := range runs {
			if run.written >= since {
				bytes += run.bytes
			} else if run.synced >= since {
				misdated[run.shard] = max(misdated[run.shard], run.bytes)
			}
		}
		for _, page := range misdated {
			bytes += page
		}
		most = max(most, bytes)
	}
	return most
}
