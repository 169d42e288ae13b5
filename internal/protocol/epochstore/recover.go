package epochstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Once most voters' disks are lost, Raft never has a quorum again. No node can know that, so it is
// an operator who names the lost members. The node that gets the order goes on from the newest map
// among all the others, which shardmap/recover.go makes safe, as a new history (history.go).
// It refuses whatever it can see to be a mistake, but the rest is on the operator's word.

// Recover goes on without the members at the lost addresses. It returns nil once the new history's first map is on the disk.
func (s *Store) Recover(o Order, lost []string, r shardmap.Recovery) error {
	m, moved := s.known(), s.MovedFrom() != ""
	switch {
	case s.host.Map == nil && s.log.savingSince != 0:
		return pendingf("%s is saving its map", s.host.From.Addr)
	case s.host.Map == nil && !moved:
		return fmt.Errorf("%s has no map", s.host.From.Addr)
	case m.Includes(o.ID) && !moved:
		return nil
	case s.Retiring():
		return fmt.Errorf("%s is stopping", s.host.From.Addr)
	case s.log.savingSince != 0:
		return pendingf("%s is saving its map", s.host.From.Addr)
	case !moved && s.Available():
		return hasLeader(s.host.From.Addr)
	case !moved && !s.LongUnavailable():
		return pendingf("the epoch store has only just become unavailable to %s", s.host.From.Addr)
	case s.newerCaller.at != 0 && s.host.Now()-s.newerCaller.at <= timing.PledgeLasts:
		return fmt.Errorf("%s has called %s with a newer map, so the cluster has gone on with other members: mend the network", s.newerCaller.addr, s.host.From.Addr)
	}
	for _, addr := range lost {
		member, ok := m.MemberAt(addr)
		if !ok && slices.Contains(s.Join, addr) {
			continue
		}
		if !ok {
			return fmt.Errorf("no member has the address %q: they are %s", addr, addresses(m.Members))
		}
		if s.isHeard(member.ID) || s.isRecent(s.whereabouts[member.ID]) {
			return fmt.Errorf("%s is running with its own disk: leave it out of --lost, or stop it first", addr)
		}
		r.Lost = append(r.Lost, member)
	}
	archived, err := s.listArchive(o, m)
	if err != nil {
		return err
	}
	answers, err := s.gatherPledges(o, m.OpenEpochs())
	if err != nil {
		return err
	}
	survivors, err := s.survivors(answers, r.Lost)
	if err != nil {
		return err
	}
	if s.leavesQuorum(survivors) {
		return errors.New("most voters are left with their disks, so the epoch store can go on and nothing need be given up: `tideline status` says what it waits for")
	}
	// The lost give up their addresses, which a survivor may have moved to.
	addrs := map[shardmap.NodeID]string{}
	for _, a := range survivors {
		addrs[a.from.Node] = a.from.Addr
	}
	s.warnOfListing()
	r.History = o.ID
	r.Archived = archived
	next, _ := m.Recover(r).WithAddresses(addrs) // Each survivor has answered at an address of its own.
	s.host.Log.Warn("recovering, as a new history", "history", fmt.Sprintf("%016x", o.ID), "map", m.Version, "lost", addresses(r.Lost))
	s.begin(next.WithFound(heldBy(survivors, len(m.Shards))).Succeeding(m, r.UnixSeconds), true)
	return pendingf("%s is saving the new map", s.host.From.Addr)
}

func hasLeader(addr string) error {
	return fmt.Errorf("%s reaches a leader of the epoch store, so there is a quorum: use `tideline node remove` for a node that is gone, and `tideline accept-loss` for its records", addr)
}

// LongUnavailable reports whether the store has been unavailable for so long that a shard's recent
// confirmation shows its epoch to have outlived the store. See shardlog.Shard.WillEndOnAGuess.
func (s *Store) LongUnavailable() bool {
	return s.host.Map != nil && !s.Available() && s.host.Now()-s.availableAt > host.Padded(timing.RebuildDelay)
}

// survivors returns the answer of each member that is not lost. Any of them might have had a newer map, or a last copy.
func (s *Store) survivors(answers []answer, lost []shardmap.Member) (survivors []answer, err error) {
	m := s.known()
	for _, member := range m.Members {
		i := slices.IndexFunc(answers, func(a answer) bool { return a.from.Node == member.ID })
		switch {
		case slices.Contains(lost, member):
		case i < 0 && slices.ContainsFunc(answers, func(a answer) bool { return a.from.Addr == member.Addr }):
			return nil, fmt.Errorf("%s runs on another disk than its own: put that back, or add it to --lost", member.Addr)
		case i < 0:
			return nil, fmt.Errorf("%s is a member too, by the newest map: start it, or add it to --lost", member.Addr)
		case answers[i].MapVersion != 0 && answers[i].History != m.History():
			return nil, fmt.Errorf("%s is in history %016x, and %s in %016x", member.Addr, answers[i].History, s.host.From.Addr, m.History())
		case answers[i].Available:
			return nil, hasLeader(member.Addr)
		case s.host.Map == nil && !answers[i].Moved:
			// Only a node that has published its map knows how long the store has been unavailable.
			return nil, fmt.Errorf("%s has moved, and %s has not: give the order to that one", s.host.From.Addr, member.Addr)
		case answers[i].MapVersion == 0 || answers[i].MapVersion > m.Version || len(answers[i].Held) != len(m.Shards):
			return nil, pendingf("%s and %s have yet to agree on the map", member.Addr, s.host.From.Addr)
		default:
			survivors = append(survivors, answers[i])
		}
	}
	return survivors, nil
}

// leavesQuorum reports whether the survivors could go on as they are, if need be by an operator's word for their disks.
func (s *Store) leavesQuorum(survivors []answer) bool {
	m := s.known()
	usable, anyLost := 0, len(survivors) < len(m.Members)
	for _, a := range survivors {
		// A disk that is damaged or has moved can't be vouched for, so it waits for every other voter.
		waits := anyLost && (a.Damaged && !a.Checked || a.Moved)
		if member, _ := m.Member(a.from.Node); member.Voter && !a.Blank && !waits {
			usable++
		}
	}
	return 2*usable > len(m.VoterList())
}

// heldFrom returns what this node's disk holds of each shard, from that shard's epoch on.
func (s *Store) heldFrom(epochs []record.Epoch) (held [][]record.Stretch) {
	for id, epoch := range epochs {
		held = append(held, s.host.Disk.HeldFrom(record.ShardID(id), epoch))
	}
	return held
}

// heldBy joins, by shard, what the survivors hold of the open epochs and of any later ones. An answer for an older map has no less.
func heldBy(survivors []answer, shards int) [][]record.Stretch {
	held := make([][]record.Stretch, shards)
	for _, a := range survivors {
		for id := range held {
			held[id] = append(held[id], a.Held[id]...)
		}
	}
	return held
}

// takeSecond gives a lone survivor its first fellow member, and with that an epoch store.
func (s *Store) takeSecond(from peer.Sender, join peer.Join) {
	m, change := s.host.Map, shardmap.MemberChange{Op: shardmap.Join, ID: from.Node, Addr: from.Addr}
	if m.Allows(change) && s.log.savingSince == 0 && !s.Retiring() {
		next := m.WithSecond(s.host.Rand.Uint64()|1, shardmap.Member{ID: from.Node, Addr: from.Addr, Zone: join.Zone})
		// No operator has asked for this, and a later sibling can only be from an old copy of the disk. So the first ranks highest.
		s.begin(next.Succeeding(m, -s.TimeOfDay().Unix()), true)
	}
}
