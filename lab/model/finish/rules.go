package finish

import "github.com/harborline/tideline/lab/model"

type reportKind uint8

const (
	noReport reportKind = iota
	savedStop
	writesEnd
	voidedMarkers
)

var reportNames = [...]string{savedStop: "that it has saved the stop", writesEnd: "where the writes end", voidedMarkers: "that the markers are void"}

// A report is a shardmap.FinishReport.
type report struct {
	kind                   reportKind
	by, finish, epoch, end uint8
}

// order is Map.changeFinish.
func (c config) order(s state, steps *model.Steps[state]) {
	// A recovery may go back to a stop whose markers are void, as a copy's resume leaves them. Map.noteFinish then begins another.
	if t := s; s.m.phase == stopped && s.m.finish < c.finishes && (s.bucket.voided[0] | s.bucket.voided[1]).has(s.m.finish) {
		t.m.resumeWrites()
		t.m.finish++
		t.m.phase = stopping
		steps.Add(t, "a node finds the markers void, and finish %d begins", t.m.finish)
	}
	switch m := &s.m; {
	case m.phase == writing && m.finish < c.finishes:
		m.finish++
		m.phase = stopping
		steps.Add(s, "an operator orders finish %d", m.finish)
	case m.phase == stopping && c.flaw == anEarlyResumeVoidsNothing, m.phase == stopped && c.flaw == resumeVoidsNothing:
		m.resumeWrites()
		steps.Add(s, "an operator resumes writes at once")
	case m.phase == stopping, m.phase == stopped:
		m.phase = resuming
		steps.Add(s, "an operator orders writes to resume")
	}
}

func (m *shardMap) resumeWrites() {
	*m = shardMap{finish: m.finish, archived: m.archived, epoch: m.epoch, era: m.era}
}

// report is History.finishReport, but for the voiding.
func (c config) report(s state, n uint8, steps *model.Steps[state]) {
	known := s.nodes[n].known
	switch {
	case known.phase == stopping && (s.nodes[n].saved.finish == known.finish || c.flaw == hearingIsEnough):
		c.send(s, report{kind: savedStop, by: n, finish: known.finish}, steps)
	case known.phase == stopped && s.shard.writer == n && (s.shard.acknowledged == s.shard.numbered || c.flaw == endsAtTheCommit):
		c.send(s, report{kind: writesEnd, by: n, finish: known.finish, epoch: s.shard.epoch, end: s.shard.acknowledged.size()}, steps)
	}
}

func (c config) send(s state, r report, steps *model.Steps[state]) {
	if t := s; s.delays < c.delays && s.lateReport.kind == noReport {
		t.lateReport = r
		t.delays++
		steps.Add(t, "node %d reports %s, which is delayed", r.by, reportNames[r.kind])
	}
	c.note(&s.m, r)
	steps.Add(s, "node %d reports %s", r.by, reportNames[r.kind])
}

// note is Map.noteFinish.
func (c config) note(m *shardMap, r report) {
	switch {
	case r.finish != m.finish && c.flaw != lateReportsCount:
	case m.phase == stopping && r.kind == savedStop:
		m.savedBy |= only(r.by)
		if m.savedBy == everyNode || c.flaw == oneMemberIsEnough {
			m.phase = stopped
			m.savedBy = 0
		}
	case m.phase == stopped && r.kind == writesEnd && r.epoch == m.epoch && !m.ended:
		m.ended = true
		m.end = r.end
	case m.phase == resuming && r.kind == voidedMarkers:
		m.resumeWrites()
	}
}

// finalMarker is Map.FinalMarker.
func (c config) finalMarker(m shardMap) uint8 {
	if m.phase == stopped && m.ended && (m.archived.size() >= m.end || c.flaw == marksBeforeTheUpload) {
		return m.finish
	}
	return 0
}

// upload needs a boot that keeps the present era.
func (c config) upload(s state, n uint8, steps *model.Steps[state]) {
	known := s.nodes[n].known
	if known.era != s.m.era {
		return
	}
	t := s
	t.m.archived = s.shard.acknowledged
	steps.Add(t, "node %d archives the committed writes", n)

	t = s
	t.bucket.newestEra = known.era
	steps.Add(t, "node %d uploads a snapshot of another shard", n)

	taken := snapshot{exists: true, era: known.era, marker: c.finalMarker(known), archived: known.archived}
	if t := s; s.delays < c.delays && !s.lateUpload.exists {
		t.lateUpload = taken
		t.delays++
		steps.Add(t, "node %d uploads a snapshot with the marker %d, which is delayed", n, taken.marker)
	}
	s.bucket.put(taken)
	steps.Add(s, "node %d uploads a snapshot with the marker %d", n, taken.marker)
}

func (b *bucket) put(s snapshot) {
	if s.marker == 0 {
		s.archived = 0 // No restore relies on it, so such states can be merged.
	}
	b.snapshots[s.era] = s
	b.newestEra = max(b.newestEra, s.era)
}

// void is Archive.VoidMarkers, and the report that follows it.
func (c config) void(s state, n uint8, steps *model.Steps[state]) {
	known := s.nodes[n].known
	if known.phase != resuming {
		return
	}
	isShared := false
	switch {
	case c.stray && n == nodes-1:
	case c.flaw == markersAreDeleted:
		for era := range s.bucket.snapshots {
			s.bucket.snapshots[era].marker = 0
		}
		isShared = true
	default:
		s.bucket.voided[n] |= only(known.finish)
		isShared = s.bucket.voided[1-n].has(known.finish)
	}
	steps.Add(s, "node %d voids the markers of finish %d", n, known.finish)
	if isShared || c.flaw == oneNodeVoids {
		c.send(s, report{kind: voidedMarkers, by: n, finish: known.finish}, steps)
	}
}

func (c config) deliver(s state, steps *model.Steps[state]) {
	if t := s; s.lateReport.kind != noReport {
		c.note(&t.m, s.lateReport)
		t.lateReport = report{}
		steps.Add(t, "the delayed report arrives")
	}
	if t := s; s.lateUpload.exists {
		t.bucket.put(s.lateUpload)
		t.lateUpload = snapshot{}
		steps.Add(t, "the delayed snapshot arrives")
	}
}
