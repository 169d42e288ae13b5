package backup

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/history"
)

// Many stretches are read at once, and their pages go into the file in order.
//
// That takes the offsets without records, since no read may begin inside a leap. If a shard's
// writer doesn't name them, each of its pages is read from where the last has ended.
//
// A page that lacks nothing of the backup's moment is the same whenever it is read. One that lacks events counts on
// the later pages to name their streams, and those may have been read before the removal. So they are then read again.
//
// A purge shows only as holes, which an old deletion leaves too, and reading again after each would be slow. So the
// first moment, which has the bulk, reads on past holes, and a second moment voids whatever was trimmed meanwhile.

const (
	// ReadAhead is how many bytes of pages keep a backup at 300 MiB/s with a round trip of 50 ms.
	ReadAhead = 16 << 20
	// slowRead is the wait from which fewer reads are begun, since each one's timeout runs while it queues.
	slowRead = time.Second
	// firstStretch is in records, for a shard whose sizes are not known yet.
	firstStretch = 64
)

// A stretch is some offsets of a shard, which are expected to fit one page.
type stretch struct {
	shard    *takingShard
	from, to uint64
	// removals is the shard's when the read began.
	removals int
	// done is closed once the rest is set.
	done chan struct{}
	page client.Page
	err  error
	took time.Duration
}

// copyRounds sends each shard's events up to the backup's moment, in so many turns each.
func (t *taking) copyRounds(ctx context.Context, rounds uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ahead []*stretch
	copyUntil := func(left func() int) error {
		for len(ahead) > left() {
			if err := t.copyStretch(ctx, ahead[0]); err != nil {
				return fmt.Errorf("reading shard %d: %w", ahead[0].shard.id, err)
			}
			ahead[0] = nil
			ahead = ahead[1:]
		}
		return nil
	}
	for st := range t.stretches(rounds) {
		if st.shard.moment.knowsVoid {
			go t.readStretch(ctx, st)
		}
		ahead = append(ahead, st)
		if err := copyUntil(func() int { return t.window }); err != nil {
			return err
		}
	}
	return copyUntil(func() int { return 0 })
}

// stretches yields what is left of the shards. A turn has a share of one, rounded down, so that the newest record is in the last.
// It reads the shards' progress as it goes, since a page may pass many stretches.
func (t *taking) stretches(rounds uint64) iter.Seq[*stretch] {
	return func(yield func(*stretch) bool) {
		planned := make([]uint64, len(t.shards))
		for left := rounds; left > 0; left-- {
			for _, s := range t.shards {
				m, from := s.moment, max(planned[s.id], s.next)
				end := m.end // The last turn also meets any loss with which the shard ends.
				if left > 1 {
					end = m.after(from, m.recordsFrom(from)/left)
				}
				for ; from < end; from = max(planned[s.id], s.next) {
					if planned[s.id] = end; m.knowsVoid {
						planned[s.id] = min(m.after(from, s.stretchRecords), end)
					}
					if !yield(&stretch{shard: s, from: from, to: planned[s.id], removals: s.removals, done: make(chan struct{})}) {
						return
					}
				}
			}
		}
	}
}

func (t *taking) readStretch(ctx context.Context, st *stretch) {
	defer close(st.done)
	began := time.Now()
	st.page, st.err = t.readPage(ctx, st.shard.id, st.from, st.to)
	st.took = time.Since(began)
}

func (t *taking) readPage(ctx context.Context, shard uint32, from, to uint64) (client.Page, error) {
	return t.read(ctx, shard, client.ReadOptions{After: t.cluster.CursorAt(shard, from), Before: to, IncludeUnsure: true, ListRemoved: true})
}

// copyStretch sends the page that was read ahead, if it still holds, and reads whatever that leaves.
func (t *taking) copyStretch(ctx context.Context, st *stretch) error {
	s := st.shard
	before := s.moment.end
	if s.moment.knowsVoid {
		before = st.to
		<-st.done
		t.adapt(st)
		if st.err == nil && st.from == s.next && st.removals == s.removals {
			if err := t.page(ctx, s, st.page, nil); err != nil {
				return err
			}
		}
	}
	for s.next < st.to {
		page, err := t.readPage(ctx, s.id, s.next, before)
		if _, isGap := errors.AsType[*client.GapError](err); isGap { // It may go on beyond the stretch.
			page, err = t.read(ctx, s.id, client.ReadOptions{After: t.cluster.CursorAt(s.id, s.next), Limit: 1, IncludeUnsure: true, ListRemoved: true})
		}
		if err := t.page(ctx, s, page, err); err != nil {
			return err
		}
	}
	return nil
}

// adapt sizes the shard's next stretches, and the window, by one that has been read.
func (t *taking) adapt(st *stretch) {
	const eventOverhead = 64
	bytes := 0
	for i := range st.page.Events {
		e := &st.page.Events[i]
		bytes += eventOverhead + len(e.Name) + len(e.Data)
		for name, value := range e.Headers {
			bytes += len(name) + len(value)
		}
	}
	if s := st.shard; st.err == nil && st.page.Next > st.from {
		records := s.moment.recordsFrom(st.from) - s.moment.recordsFrom(st.page.Next)
		fit := records * (history.PageBytes * 3 / 4) / uint64(max(bytes, 1))
		if st.page.Next < st.to {
			fit = min(fit, records*3/4)
		}
		s.stretchRecords = max(min(fit, 4*s.stretchRecords, history.PageBytes), 1)
	}
	if st.took > slowRead {
		t.window /= 2
	} else {
		t.window = min(t.window+1, t.readAhead/max(bytes, history.PageBytes))
	}
}

// noteHoles is called when a page lacks records, for whatever reason.
func (t *taking) noteHoles(s *takingShard) {
	if t.isFirstMoment {
		t.passedHoles = true
	} else {
		s.removals++
	}
}
