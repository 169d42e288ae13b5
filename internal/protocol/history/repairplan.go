package history

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// The plan says which shard repair turns to next: the one whose records have the fewest copies
// elsewhere, and among equals the one that lacks the newest records.
//
// A disk frees room by whole files, so records that expire together
// must reach it together: otherwise a refilled disk would need more room than its
// peers, and the files that it gave up for a limit on retained bytes would take
// recent history with them, on every node. Going backwards also tells the age of a
// page before it is fetched, for it is no newer than the page before. A gap's first
// page has none before it, so repair asks for its age first.

// A shardRepair is what one shard still lacks.
type shardRepair struct {
	shard *Shard
	// gaps is in order, and never empty while it is in the plan.
	gaps []gap
	// protection grows with the copies that other nodes are likely to have of them.
	protection int
	// writtenBy is a time, on this node's clock, by which the records in gaps had
	// all been written. It may be before the node started.
	writtenBy time.Duration
	// datedAt is the end of the records whose age a peer last told.
	datedAt record.Offset
	// lastTurn is repair.turns at the shard's last page or pack. Shards whose records are
	// of the same age take turns.
	lastTurn uint64
	// inPack keeps the shard's turn. If many shards took turns, a peer would load a whole pack for each page.
	inPack bool
	// source is the peer that gave the last pack. Its next one ends just where that began.
	source shardmap.NodeID
	// byPages has the offsets of a pack that could not be copied.
	byPages record.Ranges
}

// A repairPlan is a heap, with the shard whose turn is next on top.
type repairPlan []*shardRepair

func (p repairPlan) Len() int      { return len(p) }
func (p repairPlan) Swap(i, j int) { p[i], p[j] = p[j], p[i] }
func (p *repairPlan) Push(x any)   { *p = append(*p, x.(*shardRepair)) }

func (p repairPlan) Less(i, j int) bool {
	if p[i].inPack != p[j].inPack {
		return p[i].inPack
	}
	return cmp.Or(cmp.Compare(p[i].protection, p[j].protection), cmp.Compare(p[j].writtenBy, p[i].writtenBy), cmp.Compare(p[i].lastTurn, p[j].lastTurn)) < 0
}

func (p *repairPlan) Pop() any {
	last := (*p)[len(*p)-1]
	*p = slices.Delete(*p, len(*p)-1, len(*p))
	return last
}

// planRepair adds to the plan the shards that have come to lack something. They must not
// wait for the others to finish, or their newest records would arrive after the others' oldest.
// With many epochs to look at, it takes several calls to get through the shards.
func (h *History) planRepair(now time.Duration) {
	for _, r := range h.repair.plan {
		r.judgeProtection()
	}
	heap.Init(&h.repair.plan)
	usage := h.Disk.Usage()
	looksBefore := h.repair.looks
	for _, s := range h.shards[h.repair.nextShard:] {
		if h.repair.looks-looksBefore >= epochsPerTick {
			h.repair.nextShard = int(s.ID)
			return
		}
		if s.inRepair || !s.HasRoomToRepair(usage) {
			continue
		}
		gaps, more := s.gaps()
		if len(gaps) == 0 && !more {
			s.noteWhole()
		}
		if len(gaps) > 0 {
			// The gaps are no newer than the record that follows them.
			next := s.pastVoid(gaps[len(gaps)-1].To)
			epoch, _, _ := s.locate(next)
			age := h.Disk.Age(s.ID, epoch, next)
			r := &shardRepair{shard: s, gaps: gaps, writtenBy: now - age}
			r.judgeProtection()
			s.inRepair = true
			heap.Push(&h.repair.plan, r)
		}
	}
	h.repair.plannedAt, h.repair.nextShard = now, 0
}

// dropBelow forgets the gaps, or their parts, that retention has overtaken.
func (r *shardRepair) dropBelow(horizon record.Offset) {
	for len(r.gaps) > 0 && r.gaps[0].To <= horizon {
		r.gaps = r.gaps[1:]
	}
	if len(r.gaps) > 0 {
		r.gaps[0].From = max(r.gaps[0].From, horizon)
	}
}

// longestBridge is how many records repair copies again, to get the gaps on both sides of them in one page.
const longestBridge = 64

// lastGaps returns a shard's last gap, joined with those just before it. A pack is sorted by stream, so a
// bad block leaves hundreds of tiny gaps. A fetch and a sync for each would take minutes under load.
func (r *shardRepair) lastGaps() gap {
	joined := r.lastGap()
	for _, g := range slices.Backward(r.gaps[:len(r.gaps)-1]) {
		between := record.Range{From: g.To, To: joined.From}
		if g.epoch != joined.epoch || between.To-between.From > longestBridge ||
			joined.To-joined.From >= record.Offset(r.shard.all.PageRecords) || r.shard.Info().Lost.Overlaps(between) {
			break
		}
		joined.From = g.From
	}
	return joined
}

// lastOfGap returns the query for the last records that a shard lacks.
func (r *shardRepair) lastOfGap(records, pageBytes int) record.Query {
	g := r.lastGaps()
	return record.Query{
		Shard: r.shard.ID, Epoch: g.epoch, Range: g.Range, Backward: true, WholeWrites: true,
		MaxRecords: records, MaxBytes: pageBytes,
	}
}

// judgeProtection counts the other lasting homes that are in reach, and the same of the replicas that first stored the
// last gap. The map doesn't say who holds what, but a home whose disk is new is not among those replicas.
func (r *shardRepair) judgeProtection() {
	s := r.shard
	r.protection = 0
	count := func(node shardmap.NodeID) {
		if node != s.all.ID() && s.all.detector.View().Reachable(node) && !s.Info().IsTemporaryHome(node) {
			r.protection++
		}
	}
	for _, home := range s.Info().Homes {
		count(home)
	}
	for _, replica := range s.Segment(r.lastGap().epoch).Replicas {
		count(replica.Node)
	}
}

func (r *shardRepair) lastGap() gap { return r.gaps[len(r.gaps)-1] }

// isDated reports whether the shard's next step is a page, and no question for its age.
func (r *shardRepair) isDated() bool { return r.datedAt == r.lastGap().To }

// nextSource returns the peer that is asked first for the last gap, or 0.
func (r *shardRepair) nextSource() shardmap.NodeID {
	sources := r.shard.sources(r.source, r.lastGap().epoch)
	if i := slices.IndexFunc(sources, r.shard.all.detector.View().Reachable); i >= 0 {
		return sources[i]
	}
	return 0
}

// takeFromPlan returns the next shard that may be repaired, or nil. A plan can last for hours, so each is
// checked against the disk and the map as they are now. One that is passed over waits for the next plan.
func (h *History) takeFromPlan() *shardRepair {
	usage := h.Disk.Usage()
	for len(h.repair.plan) > 0 {
		next := heap.Pop(&h.repair.plan).(*shardRepair)
		s := next.shard
		next.dropBelow(s.Info().OnDisksFrom())
		wanted := s.replica.Progress().IsReplica || s.IsHome()
		if wanted && len(next.gaps) > 0 && s.HasRoomToRepair(usage) {
			return next
		}
		s.inRepair = false
	}
	return nil
}

// replan puts a shard that has had its turn back in the plan, and goes on.
func (h *History) replan(r *shardRepair) {
	h.repair.turns++
	r.lastTurn = h.repair.turns
	r.shard.inRepair = len(r.gaps) > 0
	if r.shard.inRepair {
		r.judgeProtection()
		heap.Push(&h.repair.plan, r)
	}
	h.ContinueRepair(h.Now())
}
