package epochstore

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A disk that starts at another address than its map has for it has moved. It may also be a copy of one that
// still runs, and two processes must never vote as one member. So members heed a node only at the address in
// their map, and a moved one publishes no map and takes part in nothing until the map has its new address:
//
//   - While the epoch store works, a member proposes the address, once nobody hears the old one. The node
//     then makes its restart check, with voters that have that map, and so no longer heed the old address.
//     Of members that each wait for the next one's address, one first gives up its own.
//   - If voters have moved and there is no quorum without them, nothing can be proposed. Once every voter has
//     answered, the one with the newest log applies all of it, which then has every committed entry (lab/model/restart),
//     and goes on from there at the new addresses. The disks may be copies of a cluster that still runs, so that is a
//     new history (history.go), though one that gives nothing up.

// known returns the newest map that this node has, even if it has moved and so publishes none.
func (s *Store) known() *shardmap.Map { return cmp.Or(s.host.Map, s.log.applied) }

// MovedFrom returns the address that this node's map has for it, while the node waits to be known at another.
func (s *Store) MovedFrom() string {
	if m := s.log.applied; s.host.Map == nil && m != nil && m.Addr(s.host.ID()) != s.host.From.Addr {
		return m.Addr(s.host.ID())
	}
	return ""
}

// Heeds reports whether a message is from a node of this cluster and history, at the address that the map has for it, if any.
func (s *Store) Heeds(from peer.Sender) bool {
	addr := s.host.Map.Addr(from.Node)
	return from.Cluster == s.host.From.Cluster && from.History == s.host.From.History && (addr == "" || addr == from.Addr)
}

// noteWhereabouts takes an answer from a node of this history. It stops a copy whose original answers.
func (s *Store) noteWhereabouts(a answer) {
	switch m := s.known(); {
	case m == nil || !m.Has(a.from.Node):
	case a.from.Node != s.host.ID() || a.from.Boot == s.host.From.Boot:
		s.whereabouts[a.from.Node] = a
	case s.host.Map == nil && !a.Moved:
		s.err = fmt.Errorf("this data directory belongs to the node at %s of cluster %016x, which is running: to add a node, use an empty directory", a.from.Addr, m.Cluster)
	}
}

// readdress proposes a member's new address, once its old one has been silent for so long that a copy would have found its original.
func (s *Store) readdress(member shardmap.Member, addr string) {
	if s.isFirstOfCycle(member.ID, addr) {
		addr = inTransit(member.ID)
	}
	change := shardmap.MemberChange{Op: shardmap.Readdress, ID: member.ID, Addr: addr, MovedAt: member.MovedAt}
	if !s.isHeard(member.ID) && s.view().Member(member.ID).Silence > timing.RaftStatusMemory && s.host.Map.Allows(change) {
		s.Propose(shardmap.Command{Member: &change})
	}
}

// isFirstOfCycle reports whether a member that wants an address waits, through others that have
// moved, for its own to become free, and has the lowest id among them.
func (s *Store) isFirstOfCycle(id shardmap.NodeID, wanted string) bool {
	addrs := s.addressesNow()
	for step := range s.host.Map.Members {
		holder, taken := s.host.Map.MemberAt(wanted)
		if !taken || holder.ID <= id {
			return holder.ID == id && step > 0
		}
		wanted = addrs[holder.ID]
	}
	return false
}

// inTransit is what the map has for a member between two addresses. It has no port, so no node is ever reached or heeded there.
func inTransit(id shardmap.NodeID) string { return fmt.Sprintf("moving-%016x", uint64(id)) }

// heedsOldAddress reports whether an answer is from a node that has yet to hear of this one's last move.
// It may be taking another process for this member, so it is no witness for the restart check.
func (s *Store) heedsOldAddress(a answer) bool {
	if s.host.Map == nil || a.MapVersion == 0 {
		return false
	}
	self, _ := s.host.Map.Member(s.host.ID())
	return a.MapVersion < self.MovedAt
}

// moveTogether takes the cluster to its new addresses, if that falls to this node.
func (s *Store) moveTogether() {
	if s.log.applied == nil || s.log.savingSince != 0 || s.Retiring() || s.host.Map != nil && s.Available() {
		return
	}
	voters, answers := s.votersToMove(), []answer(nil)
	for _, voter := range voters {
		if a := s.whereabouts[voter.ID]; s.isRecent(a) {
			answers = append(answers, a)
		}
	}
	if len(answers) < len(voters) || !s.leadsMove(answers) {
		return
	}
	if s.moveID == 0 {
		s.moveID = s.host.Rand.Uint64() | 1
	}
	order := Order{ID: s.moveID}
	for _, a := range answers {
		order.Parties = append(order.Parties, Party{a.from.Addr, a.from.Boot})
	}
	if pledged, err := s.gatherPledges(order, nil); err != nil || !s.leadsMove(pledged) {
		return
	}
	m, shared := s.log.fullyApplied().WithAddresses(s.addressesNow())
	if s.sharedAddr = shared; shared == "" {
		s.host.Log.Warn("moving the cluster to its new addresses, as a new history", "history", fmt.Sprintf("%016x", order.ID), "members", addresses(m.Members))
		s.moveID = 0
		s.begin(m.Moved(order.ID).Succeeding(s.log.fullyApplied(), s.TimeOfDay().Unix()), true)
	}
}

// votersToMove returns the members that vote by this node's map, or would by the rest of its log.
func (s *Store) votersToMove() []shardmap.Member {
	promoted := s.log.pendingPromotions()
	return slices.DeleteFunc(slices.Clone(s.log.applied.Members), func(m shardmap.Member) bool {
		return !m.Voter && !slices.Contains(promoted, m.ID)
	})
}

// leadsMove reports whether, by all the voters' answers, they must move together, and from this node's log.
func (s *Store) leadsMove(answers []answer) bool {
	term, index := s.log.last()
	var moved, running, blank int
	for _, a := range answers {
		isFirst := cmp.Or(cmp.Compare(a.LastTerm, term), cmp.Compare(a.LastIndex, index), cmp.Compare(s.host.ID(), a.from.Node)) > 0
		if isFirst || a.Available || a.MapVersion > index || a.MapVersion != 0 && a.History != s.log.applied.History() {
			return false
		}
		switch {
		case a.Blank:
			blank++
		case a.Checked:
			running++
		}
		if a.Moved {
			moved++
		}
	}
	return moved > 0 && 2*running <= len(answers) && 2*blank <= len(answers)
}

// addressesNow returns where each member has lately answered.
func (s *Store) addressesNow() map[shardmap.NodeID]string {
	addrs := map[shardmap.NodeID]string{}
	for id, a := range s.whereabouts {
		if s.isRecent(a) {
			addrs[id] = a.from.Addr
		}
	}
	return addrs
}

func (s *Store) moveProblem() string {
	problem := "this data directory belongs to the node at " + s.MovedFrom() + ", and is waiting to move here"
	found := slices.Collect(maps.Keys(s.addressesNow()))
	absent := slices.DeleteFunc(s.votersToMove(), func(m shardmap.Member) bool { return slices.Contains(found, m.ID) })
	taker, taken := s.log.applied.MemberAt(s.host.From.Addr)
	var needs []string
	if taken && !slices.Contains(found, taker.ID) || s.sharedAddr != "" {
		needs = append(needs, "no other member may be at "+cmp.Or(s.sharedAddr, taker.Addr))
	}
	if len(absent) > 0 {
		needs = append(needs, "it needs an epoch store that works, or else the voters that were at "+addresses(absent)+", whose new addresses must be in --join")
	}
	if len(needs) == 0 {
		return problem
	}
	return problem + ": " + strings.Join(needs, ", and ")
}
