package history

import (
	"cmp"
	"container/heap"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Repair compares what a home should hold with what its disk does hold, and
// fetches the difference. So one loop mends a wiped, old or damaged disk, a
// spell away, and a change of homes.
//
// It copies the newest records first, taking each page from whichever shard has
// the newest left. A disk frees room by whole files, so records that expire together
// must reach it together: otherwise a refilled disk would need more room than its
// peers, and the files that it gave up for a limit on retained bytes would take
// recent history with them, on every node. Going backwards also tells the age of a
// page before it is fetched, for it is no newer than the page before. A gap's first
// page has none before it, so under such a limit repair asks for its age first.

type repair struct {
	plan      repairPlan
	plannedAt time.Duration
	// nextShard is where planning goes on at the next tick, or 0 if it has been through all shards.
	nextShard int
	// looks counts the closed epochs that have been compared with the disk.
	looks uint64
	// copying is set while a page or its age is on its way, and packs has the whole files that are (packs.go).
	copying bool
	packs   []*packCopy
	// pages counts those copied.
	pages uint64
	// readyAt throttles: it is when the bytes copied so far have been paid for.
	readyAt time.Duration
}

// A shardRepair is what one shard still lacks.
type shardRepair struct {
	shard *Shard
	// gaps is in order, and never empty while it is in the plan.
	gaps []gap
	// writtenBy is a time, on this node's clock, by which the records in gaps had
	// all been written. It may be before the node started.
	writtenBy time.Duration
	// datedAt is the end of the records whose age a peer last told.
	datedAt record.Offset
	// lastPage is repair.pages at the shard's last page. Shards whose records are
	// of the same age take turns.
	lastPage uint64
	// inPack keeps the shard's turn. If many shards took turns, a peer would load a whole pack for each page.
	inPack bool
	// source is the peer that gave the last pack. Its next one ends just where that began.
	source shardmap.NodeID
	// byPages has the offsets of a pack that could not be copied.
	byPages record.Ranges
}

type gap struct {
	epoch record.Epoch
	record.Range
}

// A repairPlan is a heap, with the shard that lacks the newest records on top.
type repairPlan []*shardRepair

func (p repairPlan) Len() int      { return len(p) }
func (p repairPlan) Swap(i, j int) { p[i], p[j] = p[j], p[i] }
func (p *repairPlan) Push(x any)   { *p = append(*p, x.(*shardRepair)) }

func (p repairPlan) Less(i, j int) bool {
	if p[i].inPack != p[j].inPack {
		return p[i].inPack
	}
	return cmp.Or(cmp.Compare(p[j].writtenBy, p[i].writtenBy), cmp.Compare(p[i].lastPage, p[j].lastPage)) < 0
}

func (p *repairPlan) Pop() any {
	last := (*p)[len(*p)-1]
	*p = slices.Delete(*p, len(*p)-1, len(*p))
	return last
}

const (
	// epochsPerLook bounds the closed epochs of one shard that are compared with the disk at a time.
	epochsPerLook = 64
	// epochsPerTick is about the same for all shards together. A node that starts with a long
	// history has thousands of epochs in each, and appends wait while it looks at them.
	epochsPerTick = 1024
)

// An inventory remembers which of a shard's closed records the disk was found to hold, so
// that repair needn't look at every old epoch again and again.
type inventory struct {
	whole record.Ranges
	// damage is the disk's latest finding of damage, which ended the inventory before this one.
	damage uint64
}

// gaps returns, in order, the newest retained records that this node should hold and
// doesn't. more is set if there are older epochs that it has yet to look at, or to refill.
func (s *Shard) gaps() (gaps []gap, more bool) {
	gaps, more = s.unheld()
	return gaps, more || s.IsHome() && s.awaitsRefill()
}

// unheld is gaps, but takes every stub and hole for a copy.
func (s *Shard) unheld() (gaps []gap, more bool) {
	// This is for a node that is no home too: the damage may be cleared before it is one again.
	if damage := s.all.Disk.Damage(); damage != 0 && damage != s.inventory.damage {
		s.inventory = inventory{damage: damage}
	}
	open := s.Info().Open()
	if s.IsHome() {
		gaps, more = s.closedGaps(record.Range{From: s.Info().OnDisksFrom(), To: open.Start})
	}
	if p := s.replica.Progress(); p.IsReplica {
		gaps = append(gaps, s.gapsIn(open.Epoch, record.Range{From: max(open.Start, s.Info().OnDisksFrom()), To: min(p.Synced, p.Commit)})...)
	}
	return gaps, more
}

func (s *Shard) closedGaps(retained record.Range) (gaps []gap, more bool) {
	if s.released > 0 || s.stubLeave.usedAt > 0 {
		return nil, true // The disk may still be deleting them.
	}
	looked := 0
	for _, unknown := range slices.Backward(s.inventory.whole.Gaps(retained)) {
		for segment, span := range s.Backward(unknown.To - 1) {
			if span.To <= unknown.From {
				break
			}
			if looked == epochsPerLook {
				return gaps, true
			}
			looked++
			s.all.repair.looks++
			want := record.Range{From: max(span.From, unknown.From), To: min(span.To, unknown.To)}
			lacking := s.gapsIn(segment.Epoch, want)
			if len(lacking) == 0 {
				s.inventory.whole = s.inventory.whole.Add(want)
			}
			gaps = append(lacking, gaps...)
		}
	}
	return gaps, !s.KnowsEpochs()
}

// gapsIn returns the parts of a range of one epoch that are neither on the disk nor given up.
func (s *Shard) gapsIn(epoch record.Epoch, want record.Range) (gaps []gap) {
	if want.From >= want.To {
		return nil
	}
	for _, lacking := range s.all.Disk.Held(s.ID, epoch).Gaps(want) {
		for _, r := range s.Info().Lost.Gaps(lacking) {
			gaps = append(gaps, gap{epoch, r})
		}
	}
	return gaps
}

// LacksCheckpoint reports whether this node is a home that could not replay the log from its checkpoint.
func (s *Shard) LacksCheckpoint() bool {
	return s.IsHome() && s.all.Disk.Checkpointed(s.ID) < s.Info().ReplayFrom()
}

// lacksState reports whether this node is a replica whose state has yet to reach the open epoch.
func (s *Shard) lacksState() bool {
	p := s.replica.Progress()
	return p.IsReplica && !p.Ready
}

// RepairBacklog returns how many records this node has found that it lacks, and in how many shards
// it lacks records, a checkpoint or the state.
func (h *History) RepairBacklog() (records uint64, shards int) {
	for _, s := range h.shards {
		gaps, more := s.gaps()
		for _, g := range gaps {
			records += uint64(g.To - g.From)
		}
		if s.isBehind(gaps, more) {
			shards++
		}
	}
	return records, shards
}

// LacksOnlyRefills reports whether there is no other backlog. A refill waits until the disk's damage is cleared, so that must not wait for it.
func (h *History) LacksOnlyRefills() bool {
	return !slices.ContainsFunc(h.shards, func(s *Shard) bool { return s.isBehind(s.unheld()) })
}

func (s *Shard) isBehind(gaps []gap, more bool) bool {
	// A node that is back must copy what it has missed as soon as the map says so too.
	return len(gaps) > 0 || more || s.LacksCheckpoint() || (s.IsHome() && s.lacksState()) || s.Info().AwaitsReturnOf(s.all.ID())
}

// WholeShards returns, in order, the shards that this node is a home of and lacks nothing of.
func (h *History) WholeShards() (whole []record.ShardID) {
	for _, s := range h.shards {
		if gaps, more := s.gaps(); s.IsHome() && len(gaps) == 0 && !more && !s.LacksCheckpoint() {
			whole = append(whole, s.ID)
		}
	}
	return whole
}

// HasRoomToRepair reports whether old records of the shard may be copied to the disk.
// A node's own homes are repaired up to its limit on retained bytes and beyond, which
// shortens their history as the operator asked. But the absence of another node
// must neither delete history nor block that repair, so a temporary home copies only
// into room that is spare.
func (s *Shard) HasRoomToRepair(usage disk.Usage) bool {
	if s.Info().IsTemporaryHome(s.all.ID()) {
		return !usage.Tight && !usage.NearLimit
	}
	return !usage.Low
}

// RepairProblem says how many shards lack records that there is no room for.
func (h *History) RepairProblem() string {
	usage, waiting := h.Disk.Usage(), 0
	for _, s := range h.shards {
		if s.HasRoomToRepair(usage) {
			continue
		}
		if gaps, _ := s.gaps(); len(gaps) > 0 || s.LacksCheckpoint() {
			waiting++
		}
	}
	if waiting == 0 {
		return ""
	}
	advice := "the log is near --max-bytes: bring back the node that is away, raise the limit, or remove that node and accept a shorter history"
	if usage.Tight {
		advice = "free some space on this disk, shorten what is retained with --max-bytes, or bring back or add a node"
	}
	return fmt.Sprintf("repair is waiting for room, so older records of %d shards have too few copies: %s", waiting, advice)
}

// ContinueRepair starts to copy the next page, if it is time for one.
func (h *History) ContinueRepair(now time.Duration) {
	r := &h.repair
	hasSource := func(m *health.Member) bool { return m.Reachable && m.ID != h.ID() }
	if !r.copying && now-r.plannedAt >= timing.RepairPlanGap && h.detector.View().Any(hasSource) {
		h.planRepair(now)
	}
	// Ticks are coarse, so a little unused time may be made up.
	r.readyAt = max(r.readyAt, now-timing.RepairBurst)
	h.continuePacks(now)
	h.continueRefill(now)
	// Half a plan could lack the shard with the newest records.
	if len(r.plan) == 0 || r.nextShard != 0 || r.copying || len(r.packs) >= packsAtOnce || now < r.readyAt {
		return
	}
	// A plan can last for hours, so each page is checked against the disk and the map
	// as they are now. A shard that is passed over waits for the next plan.
	usage := h.Disk.Usage()
	for len(r.plan) > 0 {
		next := heap.Pop(&r.plan).(*shardRepair)
		s := next.shard
		next.dropBelow(s.Info().OnDisksFrom())
		wanted := s.replica.Progress().IsReplica || s.IsHome()
		if wanted && len(next.gaps) > 0 && s.HasRoomToRepair(usage) {
			if next.datedAt != next.gaps[len(next.gaps)-1].To {
				h.dateGap(next)
			} else {
				h.repairPage(next)
			}
			return
		}
	}
}

// planRepair adds to the plan the shards that have come to lack something. They must not
// wait for the others to finish, or their newest records would arrive after the others' oldest.
// With many epochs to look at, it takes several calls to get through the shards.
func (h *History) planRepair(now time.Duration) {
	usage, planned := h.Disk.Usage(), map[*Shard]bool{}
	for _, r := range h.repair.plan {
		planned[r.shard] = true
	}
	for _, c := range h.repair.packs {
		planned[c.shard] = true
	}
	looksBefore := h.repair.looks
	for _, s := range h.shards[h.repair.nextShard:] {
		if h.repair.looks-looksBefore >= epochsPerTick {
			h.repair.nextShard = int(s.ID)
			return
		}
		if planned[s] || !s.HasRoomToRepair(usage) {
			continue
		}
		if gaps, _ := s.gaps(); len(gaps) > 0 {
			// The gaps are no newer than the record that follows them.
			next := gaps[len(gaps)-1].To
			epoch, _, _ := s.locate(next)
			age := h.Disk.Age(s.ID, epoch, next)
			heap.Push(&h.repair.plan, &shardRepair{shard: s, gaps: gaps, writtenBy: now - age})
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
	joined := r.gaps[len(r.gaps)-1]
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
func (r *shardRepair) lastOfGap(records int) record.Query {
	g := r.lastGaps()
	pageBytes := r.shard.all.Bulk.PageBytes(PageBytes)
	return record.Query{
		Shard: r.shard.ID, Epoch: g.epoch, Range: g.Range, Backward: true, WholeWrites: true,
		MaxRecords: records, MaxBytes: pageBytes,
	}
}

// dateGap asks how old the last write of a shard's last gap is, and puts the shard back in the plan
// by that. The record after the gap may be far newer. Old records that were dated by it would
// outlast newer ones of other shards, which a limit on retained bytes would give up in their stead.
// A limit may be set at any later time, so this is done without one too.
func (h *History) dateGap(r *shardRepair) {
	q := r.lastOfGap(1)
	h.repair.copying = true
	r.shard.fetchPreferring(r.source, peer.Fetch{Query: q, Lacks: r.lacks()}, func(answer peer.Fetched, _ error) {
		// A failure tells no age, and is left for repairPage to meet.
		r.writtenBy, r.datedAt = min(r.writtenBy, h.Now()-answer.Age), q.Range.To
		h.repair.copying = false
		heap.Push(&h.repair.plan, r)
		h.ContinueRepair(h.Now())
	})
}

// On a saturated cluster a page has at most saturatedPageRecords, and repair rests saturatedRest times as long as one took.
const saturatedPageRecords, saturatedRest = 256, 2

// repairPage copies the last page of a shard's last gap.
func (h *History) repairPage(r *shardRepair) {
	s, g, q := r.shard, r.gaps[len(r.gaps)-1], r.lastOfGap(h.PageRecords)
	// A rate in bytes says little about what small records cost. So with no CPU to spare, pages are
	// short, and each is followed by a rest that grows with how long it waited for its turns.
	saturated, askedAt := h.detector.View().Saturated(), h.Now()
	if saturated {
		q.MaxRecords = min(q.MaxRecords, saturatedPageRecords)
	}
	h.repair.copying = true
	take := func(answer peer.Fetched, err error) {
		if answer.Offer != nil {
			h.copyPack(r, *answer.Offer, answer.Age)
			return
		}
		if err != nil {
			// The next plan tries again what is passed over here.
			next := g.From
			if lost, ok := errors.AsType[*LostError](s.explain(q, err)); ok {
				next = lost.Range.From
			}
			// Going on in a later turn keeps a long run of failures from holding up this one.
			h.Sync(func() { h.finishPage(r, next) })
			return
		}
		h.Count(coverage.Repaired)
		page, now := answer.Page, h.Now()
		run := record.Run{Shard: s.ID, Epoch: g.epoch, First: page.Next, Records: make([]record.Record, 0, len(page.Entries))}
		for _, e := range slices.Backward(page.Entries) {
			run.Records = append(run.Records, e.Record)
		}
		age := now - r.writtenBy
		r.writtenBy, r.datedAt = min(r.writtenBy, now-answer.Age), page.Next
		h.repair.readyAt += time.Duration(page.Bytes) * time.Second / time.Duration(h.repairRate(defaultPageRate))
		if saturated && len(page.Entries) >= saturatedPageRecords {
			h.repair.readyAt = max(h.repair.readyAt, now+saturatedRest*(now-askedAt))
		}
		// Waiting for the sync keeps repair from outrunning a slow disk.
		h.Disk.Backfill(run, age, func() { h.finishPage(r, page.Next) })
	}
	h.Bulk.Ask(flow.Flow{Kind: flow.Repair}, q.MaxBytes, func(grant flow.Grant) {
		s.fetchPreferring(r.source, peer.Fetch{Query: q, Lacks: r.lacks()}, func(answer peer.Fetched, err error) {
			grant.Done(answer.Page.Bytes)
			r.inPack = answer.InPack
			s.beforeCopying(r.gaps[0].From, answer.MayHaveStrays, func() { take(answer, err) })
		})
	})
}

// Repairing reports whether repair has records to copy.
func (h *History) Repairing() bool {
	return h.repair.copying || len(h.repair.plan) > 0 || len(h.repair.packs) > 0
}

// defaultPageRate bounds the bytes a second that go by pages, whose records take time in the turns of both nodes.
const defaultPageRate = 64 << 20

// repairRate returns the bytes a second that repair may copy now, with a limit for when the operator has set none.
// On a busy cluster it would take the CPU that appends need, but it never stops, or copies would stay missing.
func (h *History) repairRate(limit int) int {
	const busySlowdown = 8
	if h.detector.View().Busy() {
		return max(cmp.Or(h.RepairBytesPerSecond, defaultPageRate)/busySlowdown, 1)
	}
	return cmp.Or(h.RepairBytesPerSecond, limit)
}

// finishPage forgets the shard's gaps from end on, and goes on to the next page.
func (h *History) finishPage(r *shardRepair, end record.Offset) {
	for epoch := r.gaps[len(r.gaps)-1].epoch; len(r.gaps) > 0 && r.gaps[len(r.gaps)-1].epoch == epoch; {
		last := &r.gaps[len(r.gaps)-1]
		if last.To = min(last.To, end); last.From < last.To {
			break
		}
		r.gaps = r.gaps[:len(r.gaps)-1]
	}
	h.repair.copying = false
	h.replan(r)
}

// replan puts a shard that has had its turn back in the plan, and goes on.
func (h *History) replan(r *shardRepair) {
	h.repair.pages++
	r.lastPage = h.repair.pages
	if len(r.gaps) > 0 {
		heap.Push(&h.repair.plan, r)
	}
	h.ContinueRepair(h.Now())
}
