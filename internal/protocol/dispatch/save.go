package dispatch

import (
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/groups"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// longestRescan is how many records a new writer may have to look at again, if nothing was acknowledged.
// It counts other groups' progress too, so if it were near their number they would keep each other writing.
const longestRescan = 8 * api.MaxGroups

// saving is what a dispatcher knows, and its shard's log doesn't yet.
type saving struct {
	// changed has the streams whose backlogs may differ from the last record's.
	changed map[string]struct{}
	// parked and unparked are for the next record.
	parked   []groups.Parked
	unparked []groups.ParkedKey
	// unsaved is set if any of that is worth a record of its own. New events alone are not.
	unsaved bool
	savedAt time.Duration
	noRoom  bool
	// sparing is set while a disk is nearly full. No events come then, so all that a group writes has an end,
	// but for the counts of repeated failures and the loans of their streams. Those wait until there is room.
	sparing bool
	// refused is set from when a record could not be proposed, until the next sweep.
	refused bool
	// hurried is set while it is in Groups.hurried. moves has the streams whose loans change with the next record.
	hurried bool
	moves   []*stream
	// awaitedRoster is the Roster that streams wait for.
	awaitedRoster uint64
	// gaps is as in groups.Marks, and lastGap is the offset of the last notice.
	gaps, committedGaps uint64
	lastGap             record.Offset
	// proposed is the offset after the last record, until that is committed. waiters wait for such records.
	proposed record.Offset
	waiters  []waiter
}

type waiter struct {
	until record.Offset
	done  func()
}

func (d *dispatcher) progress() *groups.Progress { return d.shard.ledger.Current(d.group.name) }

func (d *dispatcher) noteChange(s *stream) {
	if d.changed == nil {
		d.changed = map[string]struct{}{}
	}
	d.changed[s.Stream] = struct{}{}
}

// needsRoster reports whether there is a newcomer, or another change of the members that streams wait for.
func (d *dispatcher) needsRoster() bool {
	r, saved := &d.group.roster, d.progress().Roster
	return r.count(saved) < len(r.members) || saved < d.awaitedRoster
}

func (d *dispatcher) awaitRoster(at uint64) {
	if at > d.awaitedRoster {
		d.awaitedRoster = at
		d.hurry()
	}
}

// hurry has a record proposed at the end of this turn.
func (d *dispatcher) hurry() {
	if !d.hurried {
		d.hurried, d.groups.hurried = true, append(d.groups.hurried, d)
	}
}

func (d *dispatcher) saveNow() {
	d.hurried = false
	if !d.closed && (len(d.moves) > 0 || d.needsRoster()) {
		d.save()
	}
}

// hasNotice reports whether a notice waits to be saved, and no event's parking.
func (d *dispatcher) hasNotice() bool {
	return len(d.parked) == 1 && d.parked[0].Key.Stream == groups.NoticeStream
}

func (d *dispatcher) saveIsDue(now time.Duration) bool {
	next := d.progress().Next
	// A writer that found Next below the horizon would have to report a gap.
	overtaken := d.scanned > next && d.shard.log.Horizon() > next
	isLong := d.scanned >= next+longestRescan && d.shard.log.RecordsIn(record.Range{From: next, To: d.scanned}) >= longestRescan
	return d.needsRoster() || d.hasNotice() || overtaken || (d.unsaved || isLong) && now-d.savedAt >= timing.ProgressGap
}

// save proposes all that has changed, and reports whether it could. If not, the next one proposes it all.
func (d *dispatcher) save() bool {
	p := d.progress()
	marks := groups.Marks{Next: d.scanned, Roster: max(p.Roster, d.group.rosterAt), Settled: d.settled, Gaps: d.gaps}
	c := &groups.Change{Marks: marks, Parked: d.parked, Unparked: d.unparked, Loans: d.changesOfLoans()}
	var spared []*stream
	for _, name := range slices.Sorted(maps.Keys(d.changed)) {
		if s := d.streams[name]; s != nil && d.sparing && s.onlyRepeats(p.Backlogs[name]) {
			spared = append(spared, s)
		} else if s != nil && s.From < s.End {
			c.Backlogs = append(c.Backlogs, s.Backlog)
			if s.Failures > 0 && s.firstFailure.delayMs > 0 && d.groups.Version() >= api.ClusterVersion4 {
				c.Delays = append(c.Delays, groups.Delay{Stream: name, Ms: s.firstFailure.delayMs})
			}
		} else if _, had := p.Backlogs[name]; had {
			c.CaughtUp = append(c.CaughtUp, name)
		} else if s == nil { // Streams that come and go must not pile up while records are refused.
			delete(d.changed, name)
		}
	}
	offset, code := d.shard.ledger.Append(d.group.name, c)
	d.savedAt, d.noRoom = d.groups.Now(), code == api.Code_STATE_FULL
	if d.noRoom && d.hasNotice() { // Streams wait for it, and alone it takes no room.
		marks.Next = p.Next
		if _, code := d.shard.ledger.Append(d.group.name, &groups.Change{Marks: marks, Parked: d.parked, Unparked: d.unparked}); code == api.Code_OK {
			d.parked, d.unparked = nil, nil
		}
	} else if d.noRoom && d.needsRoster() { // Its members may be the ones who will make room.
		marks.Next, marks.Gaps = p.Next, p.Gaps
		d.shard.ledger.Append(d.group.name, &groups.Change{Marks: marks})
	}
	if code != api.Code_OK {
		d.refused = true
		d.cancelMoves()
		return false
	}
	d.moves = nil
	clear(d.changed)
	for _, s := range spared {
		d.noteChange(s)
	}
	d.parked, d.unparked, d.unsaved, d.proposed = nil, nil, false, offset+1
	return true
}

// onlyRepeats reports whether the backlog is as it was saved, but for more failures of an event that had failed.
func (s *stream) onlyRepeats(saved groups.Backlog) bool {
	return saved.Failures > 0 && s.Failures > 0 && s.From == saved.From && s.End == saved.End
}

// sweepDisks follows whether records must be spared.
func (d *dispatcher) sweepDisks() {
	was := d.sparing
	if d.sparing = d.shard.log.HasFullDisk(); was && !d.sparing {
		d.unsaved = d.unsaved || len(d.changed) > 0
		d.wakeAll()
	}
}

// whenSaved calls done once all that has been acknowledged so far is committed, or this dispatcher can't commit it.
func (d *dispatcher) whenSaved(done func()) {
	if d.unsaved && !d.save() || d.proposed == 0 {
		done()
		return
	}
	d.waiters = append(d.waiters, waiter{d.proposed, done})
}

// committed takes a record of the group's progress, which is its own or an operator's.
func (d *dispatcher) committed(c *groups.Change, offset record.Offset) {
	if c.Marks.Roster > d.admitted || c.Marks.Gaps > d.committedGaps {
		d.admitted, d.committedGaps = max(d.admitted, c.Marks.Roster), c.Marks.Gaps
		d.wakeAll()
	}
	if d.departedAt <= d.admitted {
		d.departures = departures{}
	}
	d.noteParked(c)
	d.noteLoans(c)
	if d.proposed == offset+1 {
		d.proposed = 0
	}
	for ; len(d.waiters) > 0 && d.waiters[0].until <= offset+1; d.waiters = d.waiters[1:] {
		d.waiters[0].done()
	}
}

// noteGap has the group told that events below next may have been gone before it got to them. Namespaces and deletions
// remove events in any order, so no offset shows that an earlier notice has told of these. Only one that has yet to be saved will.
func (d *dispatcher) noteGap(next record.Offset) {
	if len(d.parked) == 0 { // Only a notice waits there: the parking of an event is saved at once, or undone.
		d.groups.Count(coverage.GroupGap)
		d.gaps++
		d.lastGap++ // With an earlier notice's key, it would be removed together with that one.
	}
	d.unsaved, d.lastGap = true, max(d.lastGap, next)
	// The new notice speaks for the earlier gaps too, so that they don't pile up while there is no member.
	for _, p := range d.progress().ParkedInOrder() {
		if p.Key.Stream == groups.NoticeStream {
			d.unpark(p.Key)
		}
	}
	d.parked = []groups.Parked{groups.Notice(d.lastGap)}
}

func (d *dispatcher) unpark(key groups.ParkedKey) {
	if d.unsaved = true; !slices.Contains(d.unparked, key) {
		d.unparked = append(d.unparked, key)
	}
}
