package detector

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Each lane is a connection of its own, so one can die while heartbeats pass: a firewall or an
// expired certificate stops new connections, and spares the old. Partners therefore send each
// other something on every lane that carries records. A node whose lane brings nothing says so in
// its heartbeats, and the sender uses another. Lanes only keep messages from waiting for each other.

// recordLanes are those that are watched. Each stands in for the other, and the control lane for both.
var recordLanes = [...]peer.Lane{peer.Replication, peer.Bulk}

// lanes is how the lanes between this node and another are doing.
type lanes struct {
	// inflow is what had come on each of recordLanes by the last heartbeat, and
	// silence how long the other node has since been expected to send more.
	inflow  [len(recordLanes)]peer.Inflow
	silence [len(recordLanes)]time.Duration
	// dead has those that bring nothing. It is replaced, and never modified.
	dead []peer.Lane
	// testedAt is when this node last sent something on each of its own.
	testedAt time.Duration
}

// watchLanes takes a heartbeat which shows that its sender has heard this node for a further step of time.
// A lane stays dead when its sender is no longer a partner, or it would soon be made one again.
func (d *Detector) watchLanes(s *state, from peer.Sender, step time.Duration) {
	l := &s.lanes
	var dead []peer.Lane
	for i, lane := range recordLanes {
		was := slices.Contains(l.dead, lane)
		if inflow := d.Inflow(from.Addr, lane); inflow != l.inflow[i] && inflow != (peer.Inflow{}) {
			l.inflow[i], l.silence[i] = inflow, 0
		} else if d.isPartner(from.Node) {
			l.silence[i] += step
		}
		is := l.silence[i] > d.timeout+timing.SilentLane || (was && l.silence[i] > 0)
		if is {
			dead = append(dead, lane)
		}
		if is && !was {
			d.host.Log.Warn("a lane brings nothing", "peer", from.Addr, "lane", lane.String())
		} else if was && !is {
			d.host.Log.Info("a lane works again", "peer", from.Addr, "lane", lane.String())
		}
	}
	l.dead = dead
}

// testLanes sends an envelope on each lane to a node that is watching them, if that is due.
func (d *Detector) testLanes(s *state, addr string) {
	if watching := s.beat.Ping != nil || len(s.beat.DeadLanes) > 0; watching && d.clock-s.lanes.testedAt >= timing.LaneTest {
		s.lanes.testedAt = d.clock
		for _, lane := range recordLanes {
			d.host.To(addr, lane)
		}
	}
}

// Route returns the lane that takes a lane's envelopes to an address. That is itself, unless it is dead.
func (d *Detector) Route(addr string, lane peer.Lane) peer.Lane {
	if d.host.Map == nil || !slices.Contains(recordLanes[:], lane) {
		return lane
	}
	member, _ := d.host.Map.MemberAt(addr)
	s := d.peers[member.ID]
	if s == nil || !slices.Contains(s.beat.DeadLanes, lane) {
		return lane
	}
	for _, other := range recordLanes {
		if !slices.Contains(s.beat.DeadLanes, other) {
			return other
		}
	}
	return peer.Control
}

// BulkPieces returns a count that changes while a large envelope is arriving on a member's bulk lane.
func (d *Detector) BulkPieces(id shardmap.NodeID) uint64 {
	return d.Inflow(d.host.Map.Addr(id), peer.Bulk).Pieces
}

// Problems names the lanes that have been dead for a while, from members that are heard.
func (d *Detector) Problems() (problems []string) {
	for _, member := range d.host.Map.Members {
		l := &d.state(member.ID).lanes
		for i, lane := range recordLanes {
			lasting := l.silence[i] > d.timeout+timing.SilentLane+timing.ReportWaitAfter || !d.isPartner(member.ID)
			if slices.Contains(l.dead, lane) && lasting && d.View().Reachable(member.ID) {
				problems = append(problems, fmt.Sprintf("the %v lane from %s brings nothing, so another carries its load:"+
					" see that node's log, and check that it can open new connections to this one", lane, member.Addr))
			}
		}
	}
	return problems
}
