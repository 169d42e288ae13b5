package epochstore

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Outside Raft, nodes ask each other for their standing: a term, a last entry and
// any newer map. Founding, joining and the restart check all go by the answers.

type answer struct {
	from peer.Sender
	peer.RaftStatus
	at time.Duration
	// stranger is set if the answer brought the map of a cluster that --join doesn't mean.
	stranger bool
	// oldMap is set if it brought a map that is too old to join. See oldmap.go.
	oldMap bool
}

// ask sends the questions that the node's stage calls for.
func (s *Store) ask() {
	var addrs []string
	m, now := s.host.Map, s.host.Now()
	adrift := s.raft == nil || now-s.availableAt > timing.RaftStatusMemory
	if adrift {
		addrs = s.Join
	}
	if m == nil {
		addrs = slices.Concat(addrs, s.callers)
	}
	if known := s.known(); known != nil && (adrift || s.behind) {
		for _, member := range known.Members {
			addrs = append(slices.Clip(addrs), member.Addr)
		}
		addrs = append(addrs, s.host.From.Addr) // A node that has moved is not among them.
	}
	// Every member would answer with its whole map. Those of the voters are enough, since the restart check goes by them.
	mayGetMap := now >= s.nextMapAt
	if m != nil {
		voters := s.possibleVoters()
		for _, addr := range addrs {
			votes := slices.ContainsFunc(voters, func(voter shardmap.Member) bool { return voter.Addr == addr })
			s.askWith(addr, m.Knows(addr) && !(votes && mayGetMap))
		}
		addrs = nil
	}
	// The successor of a replaced disk may have restarted, and forgotten who called.
	if m != nil && s.Leader() == s.host.ID() {
		addrs = slices.Concat(addrs, m.Vacancies())
	}
	// Raft normally brings the map. This is for a node that is cut off from the leader.
	if m != nil && s.newer.version > m.Version && now-s.newer.since >= timing.AskGap/2 && mayGetMap && !s.isFed() {
		addrs = append(slices.Clip(addrs), s.newer.addr)
		s.newer.version = 0
	}
	addrs, s.toAsk = slices.Concat(addrs, s.toAsk), nil
	for _, addr := range addrs {
		s.askAt(addr)
	}
}

// isFed reports whether a leader's entries are arriving. A node that is only behind with those would fall further behind over a whole map.
func (s *Store) isFed() bool {
	return s.Leader() != 0 && s.host.Now()-s.appliedAt < max(s.mapGap(), timing.AskGap/2)
}

func (s *Store) mapGap() time.Duration {
	return time.Duration(len(s.host.Map.Shards)) * timing.MapGapPerShard
}

func (s *Store) askAt(addr string) *peer.StatusRequest { return s.askWith(addr, false) }

func (s *Store) askWith(addr string, brief bool) *peer.StatusRequest {
	ask := &peer.StatusRequest{Addr: addr, Brief: brief, Farewell: s.farewellFor(addr), Fence: s.fence, First: s.answers[addr].at == 0}
	if m := s.host.Map; m != nil {
		ask.MapVersion = m.Version
	}
	e := s.host.To(addr, peer.Control)
	if earlier := e.StatusRequest; earlier != nil { // It was made in this turn, and must lose nothing that it asks for.
		ask.Order, ask.Survey, ask.Brief = earlier.Order, earlier.Survey, brief && earlier.Brief
	}
	e.StatusRequest = ask
	return ask
}

func (s *Store) onHeartbeat(from peer.Sender, beat peer.Heartbeat) {
	s.refuseOlderPeer(from, beat.Health)
	m := s.host.Map
	s.caughtUp = s.caughtUp || beat.Health.Leads && m.Term >= beat.Health.Term && m.Version >= beat.MapVersion
	// A member that this node has never heard of gets no heartbeats, and so always lists it as unheard.
	if beat.MapVersion > m.Version && !m.Has(from.Node) {
		s.newerCaller = call{addr: from.Addr, at: s.host.Now()}
		s.askSoon(from.Addr)
	}
	if _, gone := m.Tombstone(from.Node); gone {
		// No one else speaks to a former member, so tell it here.
		s.onStatusRequest(from, peer.StatusRequest{MapVersion: beat.MapVersion})
	} else if beat.MapVersion > m.Version && !slices.Contains(beat.Unheard, s.host.ID()) {
		// A peer that can't hear this node might be the first with the news every time.
		s.noteNewer(from, beat.MapVersion)
	}
}

func (s *Store) noteNewer(from peer.Sender, version uint64) {
	if s.newer.version <= s.host.Map.Version {
		s.newer.addr, s.newer.version, s.newer.since = from.Addr, version, s.host.Now()
	}
}

func (s *Store) onStatusRequest(from peer.Sender, ask peer.StatusRequest) {
	s.noteFence(from, ask)
	if ask.First {
		s.noteRemovedCaller(from)
	}
	standing := &peer.RaftStatus{
		Asker: from.Boot, Asked: ask.Addr, Stamp: s.host.Now(), Zone: s.Zone,
		Term: s.log.savedTerm, Checked: s.raft != nil, Damaged: s.host.DiskDamaged(),
		SavedMap: s.log.savedMap(), Blank: s.isBlank(), Moved: s.MovedFrom() != "",
	}
	if s.foreign(from) {
		standing.Join = s.Join
	}
	if o := ask.Order; o != nil {
		standing.Order, standing.KnownCluster, standing.Held = o.ID, s.knownCluster(), s.heldFrom(o.HeldFrom)
		standing.Pledged = o.Boot == s.host.From.Boot && s.pledgeTo(o.ID)
	}
	shown := s.host.Map
	if standing.Moved {
		shown = s.log.applied
	}
	if shown != nil {
		standing.MapVersion, standing.History = shown.Version, shown.History()
		standing.Handovers = shown.Handovers()
	}
	standing.Available = ask.Order != nil && s.host.Map != nil && s.Available()
	standing.LastTerm, standing.LastIndex = s.log.last()
	standing.Promoting = s.log.pendingPromotions()
	s.keepFarewell(from, ask, standing)
	if m := s.host.Map; ask.Survey && m != nil && m.Version >= ask.MapVersion {
		standing.Surveyed, standing.WholeShards = true, s.WholeShards()
	}
	switch {
	case shown == nil || s.foreign(from):
	case shown.History() == from.History && !(ask.First && shown.HasLeaps()) && (ask.Brief || shown.Version <= ask.MapVersion):
		standing.Withheld = shown.Version > ask.MapVersion
	default:
		standing.Map = s.encodedMap()
		if ask.MapVersion != 0 {
			s.noteLeftBehind(from)
		}
	}
	s.host.To(from.Addr, peer.Control).RaftStatus = standing
}

// encodedMap encodes each version once, however many nodes keep asking for it.
func (s *Store) encodedMap() []byte {
	if m := s.known(); s.encoded.of != m {
		s.encoded.of, s.encoded.bytes = m, m.Encode()
	}
	return s.encoded.bytes
}

func (s *Store) onRaftStatus(from peer.Sender, standing peer.RaftStatus) {
	// A member's name may lead to another node for a while, which can't speak for that disk.
	if s.host.Map != nil && from.Addr != standing.Asked && s.host.Map.Knows(standing.Asked) {
		return
	}
	if own := s.host.Map; own != nil && !s.foreign(from) {
		if standing.Map != nil {
			s.nextMapAt = s.host.Now() + s.mapGap()
		} else if standing.Withheld && standing.MapVersion > own.Version {
			s.noteNewer(from, standing.MapVersion)
			return
		}
	}
	m, err := shardmap.Decode(standing.Map)
	if s.hasPartedFrom(m) {
		s.host.To(from.Addr, peer.Control).Map = s.encodedMap()
		return
	}
	standing.Map = nil
	a := answer{from: from, RaftStatus: standing, at: s.host.Now()}
	if standing.Order != 0 {
		s.pledges[standing.Asked] = a
	}
	if own := s.known(); own != nil && !s.foreign(from) && standing.MapVersion != 0 && standing.History != own.History() {
		s.noteOtherHistory(a, m)
		return
	}
	if !s.foreign(from) {
		s.noteWhereabouts(a)
	}
	if s.host.Map != nil && (standing.Moved || s.heedsOldAddress(a)) && !s.foreign(from) {
		if err == nil {
			s.consider(m)
		}
		return
	}
	// A late answer to the first round must not replace one to the second. Its log may
	// lack an entry that this node has forgotten.
	if last := s.answers[standing.Asked]; last.from.Node == from.Node && standing.Term < s.fence && s.fence <= last.Term {
		return
	}
	if s.answers[standing.Asked] = a; s.foreign(from) {
		s.noteRival(a)
		return
	}
	// The disk's original may have run, at the old address, since this boot was given the farewell.
	if standing.Farewell != nil && s.farewell == nil && !s.hasMoved {
		s.inherit(standing.Farewell)
	}
	if standing.Asked == s.retirement.keeper && s.retirement.keeper != "" {
		s.onKeepersAnswer(standing)
	}
	switch {
	case s.host.Map == nil && err == nil:
		s.join(from, standing, m)
	case err == nil && m.Cluster == s.host.Map.Cluster && m.Version > s.host.Map.Version:
		s.host.Count(coverage.MapFromPeer)
		s.consider(m)
	}
	if s.host.Map != nil {
		s.TakeUp(standing.Handovers)
		s.check()
	}
}
