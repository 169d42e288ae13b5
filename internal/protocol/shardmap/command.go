package shardmap

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A Command changes the map. Proposals get lost, repeated and delayed, so each
// part names the state that it expects, and does nothing in any other.
type Command struct {
	Closes    []Close        `cbor:"1,keyasint,omitempty"`
	Member    *MemberChange  `cbor:"2,keyasint,omitempty"`
	Progress  []Progress     `cbor:"3,keyasint,omitempty"`
	Advance   *Advance       `cbor:"4,keyasint,omitempty"`
	Losses    []Loss         `cbor:"5,keyasint,omitempty"`
	Tokens    *access.Change `cbor:"6,keyasint,omitempty"`
	Reorders  []Reorder      `cbor:"7,keyasint,omitempty"`
	Pin       *PinChange     `cbor:"64,keyasint,omitempty"`
	Forks     []Fork         `cbor:"8,keyasint,omitempty"`
	Upgrade   *Upgrade       `cbor:"9,keyasint,omitempty"`
	Introduce []NodeID       `cbor:"18,keyasint,omitempty"`
	// Announce needs api.ClusterVersionCertain.
	Announce []NodeID `cbor:"181,keyasint,omitempty"`
	// Floor, if set, is an offset that every shard must go on above.
	Floor record.Offset `cbor:"200,keyasint,omitempty"`
	// LeapTo is the clock's floor, if the map may lack later epochs. It needs api.ClusterVersionCertain: see leaps.go.
	LeapTo record.Offset `cbor:"219,keyasint,omitempty"`
	// LeadAt is a Unix time at which the offsets' lead over the clock is to be noted. It needs api.ClusterVersion4: see lead.go.
	LeadAt int64 `cbor:"270,keyasint,omitempty"`
	// LeapSince is the first term in which such a leap makes this one needless.
	LeapSince uint64 `cbor:"218,keyasint,omitempty"`
	// ConfirmLeaps raises the map's LeapsConfirmed. It needs api.ClusterVersionCertain.
	ConfirmLeaps uint64 `cbor:"217,keyasint,omitempty"`
	// Restore, Inherit and InheritUnsure need api.ClusterVersionCertain.
	InheritUnsure []Loss   `cbor:"222,keyasint,omitempty"`
	Inherit       *Loss    `cbor:"158,keyasint,omitempty"`
	Restore       *Restore `cbor:"157,keyasint,omitempty"`
	// Recall needs api.ClusterVersionCertain.
	Recall *Recall `cbor:"113,keyasint,omitempty"`
	// By is the serial of the token that asked for the command, or 0 if a node did. See Heeds.
	By access.TokenID `cbor:"20,keyasint,omitempty"`
	// UnixSeconds is the clock of the operator who accepted Losses. See floor.go.
	UnixSeconds int64 `cbor:"29,keyasint,omitempty"`
	// LocksOutwaited says that no holder of a lock from before Losses still runs. It and EndDoubts need api.ClusterVersionCertain.
	LocksOutwaited bool    `cbor:"210,keyasint,omitempty"`
	EndDoubts      *Doubts `cbor:"211,keyasint,omitempty"`
	// Limited says that a node has a limit on retained bytes.
	Limited bool `cbor:"130,keyasint,omitempty"`
	// Namespace and Trims need api.ClusterVersionHeaders.
	Namespace *NamespaceChange `cbor:"132,keyasint,omitempty"`
	Trims     []QuotaTrim      `cbor:"133,keyasint,omitempty"`
	// CallOffs need api.ClusterVersion4.
	CallOffs []CallOff `cbor:"138,keyasint,omitempty"`
	// Fills need api.ClusterVersionCertain.
	Fills []Fill `cbor:"137,keyasint,omitempty"`
	// Swap needs api.ClusterVersionHeaders.
	Swap *Swap `cbor:"140,keyasint,omitempty"`
	// Plans need api.ClusterVersionHeaders. See handover.go.
	Plans []Plan `cbor:"10,keyasint,omitempty"`
	// Archiving needs api.ClusterVersionHeaders too.
	Archiving *ArchiveReport `cbor:"230,keyasint,omitempty"`
	// ClaimArchive is the hold that an operator ends. There is none before the first Archiving.
	ClaimArchive uint64 `cbor:"231,keyasint,omitempty"`
	// Finish needs api.ClusterVersion4.
	Finish *FinishChange `cbor:"232,keyasint,omitempty"`
}

// Heeds reports whether c may take effect at all. The node that proposed it has checked
// the token's rights, which never change, but may not have heard that it was revoked.
func (m *Map) Heeds(c Command) bool { return c.By == 0 || m.Tokens.Find(c.By) != nil }

// A Reorder puts a shard's homes in another order, if they are still these nodes.
type Reorder struct {
	Shard record.ShardID `cbor:"1,keyasint"`
	Homes []NodeID       `cbor:"2,keyasint"`
}

// Close is the compare-and-set that fixes an epoch's end and opens the next.
type Close struct {
	Shard    record.ShardID `cbor:"1,keyasint"`
	Epoch    record.Epoch   `cbor:"2,keyasint"`
	End      record.Offset  `cbor:"3,keyasint"`
	Replicas []Replica      `cbor:"4,keyasint"`
	Reason   Reason         `cbor:"7,keyasint"`
	// Confirmed says that an abandoned epoch was found to be open after all. Without
	// it, the End of such an epoch is a guess: more records may have followed.
	Confirmed bool `cbor:"6,keyasint,omitempty"`
	// Sure is how far the records are known to have been committed.
	Sure record.Offset `cbor:"8,keyasint,omitempty"`
	// LeapTo is the clock's floor, if End may be too early. It needs api.ClusterVersionCertain: see leaps.go.
	LeapTo record.Offset `cbor:"211,keyasint,omitempty"`
	// WriterSealed says that the writer has answered the seal without having restarted, so Sure is all that it ever committed.
	// It needs api.ClusterVersionCertain too.
	WriterSealed bool `cbor:"212,keyasint,omitempty"`
	// Lone says that only the writer's disk had the last record. It needs api.ClusterVersion4.
	Lone bool `cbor:"271,keyasint,omitempty"`
	// Checkpointed has, in order, the records of Epoch and of forgotten later ones that a survivor's checkpoint shows to be committed.
	// It needs api.ClusterVersionCertain as well.
	Checkpointed []record.Stretch `cbor:"213,keyasint,omitempty"`
	// Agreed says that a follower has accepted End and the first of Replicas. It needs api.ClusterVersion4: see takeover.go.
	Agreed bool `cbor:"240,keyasint,omitempty"`
}

// So many offsets and epochs are skipped after a guessed end if the Floor is no help, so that no
// position or fencing token that a client may have seen is given out again.
const (
	guessedOffsets = 1 << 36
	guessedEpochs  = 1 << 20
)

// A Loss is an operator's leave to go on without a range, or, if Epoch is set,
// without knowing where that ends. Range.From is then as far as it is known to go.
type Loss struct {
	Shard record.ShardID `cbor:"1,keyasint"`
	Epoch record.Epoch   `cbor:"2,keyasint"`
	Range record.Range   `cbor:"3,keyasint"`
	// WithState also gives up the state that purged records beyond the range have made. It needs api.ClusterVersionCertain.
	WithState bool `cbor:"114,keyasint,omitempty"`
	// StateTo gives up the state below an offset, up to which a lost history may have purged records. It needs api.ClusterVersion4.
	StateTo record.Offset `cbor:"232,keyasint,omitempty"`
}

// Apply returns the map after the Raft entry at index, which holds c. Each node replays its log
// from a snapshot of its own, so what an existing command does must never change. A new one must
// wait for a cluster version, since a node of an older release would skip it.
func (m *Map) Apply(index, term uint64, c Command) *Map {
	next := *m.Recorded()
	if term != m.Term && m.ClusterVersion() >= api.ClusterVersionCertain {
		next.TermBegan = index
	}
	next.Version, next.Term = index, term
	if !m.Heeds(c) {
		return &next
	}
	next.Shards, next.Limited = slices.Clone(next.Shards), m.Limited || c.Limited
	for _, change := range c.Closes {
		next.close(change)
	}
	for _, p := range c.Plans {
		next.plan(p)
	}
	if c.Member != nil {
		next.changeMember(*c.Member)
	}
	if c.Namespace != nil && !m.Finish.RefusesWrites() {
		next.changeNamespace(*c.Namespace)
	}
	next.trim(c.Trims)
	for _, off := range c.CallOffs {
		next.callOff(off)
	}
	for _, f := range c.Fills {
		next.noteFill(f)
	}
	for _, p := range c.Progress {
		next.progress(p)
	}
	if c.Advance != nil {
		next.advance(*c.Advance)
	}
	if c.Pin != nil {
		next.changePin(*c.Pin)
	}
	for _, loss := range c.Losses {
		next.accept(loss, c.UnixSeconds)
		if next.Accepted(loss) && !m.Accepted(loss) {
			next.noteGivenUp(next.edit(loss.Shard), c.LocksOutwaited)
		}
	}
	if c.EndDoubts != nil {
		next.endDoubts(*c.EndDoubts)
	}
	if c.Restore != nil && m.Admits(*c.Restore) {
		next.noteRestore(*c.Restore)
	}
	if c.Inherit != nil {
		next.inheritLoss(*c.Inherit)
	}
	for _, l := range c.InheritUnsure {
		next.inheritUnsure(l)
	}
	if c.Floor != 0 {
		next.raiseFloor(c.Floor)
	}
	if c.LeadAt != 0 {
		next.noteLead(c.LeadAt)
	}
	if c.LeapSince > m.LeaptIn {
		next.leapAll(c.LeapTo)
	}
	next.LeapsConfirmed = max(next.LeapsConfirmed, c.ConfirmLeaps)
	if c.Recall != nil {
		next.recall(*c.Recall)
	}
	for _, f := range c.Forks {
		next.fork(f)
	}
	for _, r := range c.Reorders {
		next.reorder(r)
	}
	if c.Archiving != nil {
		next.noteArchiving(*c.Archiving)
	}
	if c.ClaimArchive != 0 {
		next.claimArchive(c.ClaimArchive)
	}
	if c.Finish != nil {
		next.changeFinish(*c.Finish)
	}
	if c.Swap != nil {
		next.swap(*c.Swap)
	}
	next.introduce(c.Introduce)
	next.announce(c.Announce)
	if c.Upgrade != nil {
		next.upgrade(*c.Upgrade)
	}
	if c.Tokens != nil {
		next.Tokens = m.Tokens.Apply(*c.Tokens)
	}
	return &next
}

// HasShard reports whether id is one of the cluster's shards.
func (m *Map) HasShard(id record.ShardID) bool { return int64(id) < int64(len(m.Shards)) }

// canServe reports whether these replicas are enough for an epoch, and all on members.
func (m *Map) canServe(replicas []Replica) bool {
	return len(replicas) >= 2 && !slices.ContainsFunc(replicas, func(r Replica) bool { return !m.Has(r.Node) })
}

func (m *Map) close(c Close) {
	if !m.HasShard(c.Shard) {
		return
	}
	open := m.Shards[c.Shard].Open()
	if c.Epoch != open.Epoch || c.End < open.Start {
		return
	}
	if c.LeapTo != 0 {
		m.awaitLeap(m.edit(c.Shard), c)
	}
	if c.Agreed && !m.Shards[c.Shard].IsAbandoned() {
		m.closeAsAgreed(c)
		return
	}
	var exact bool
	c.End, exact = m.endBeforeLeap(c)
	if s := m.Shards[c.Shard]; s.Planned != nil && !s.IsAbandoned() {
		// A takeover must not pass for a handover, after which lease timers follow and no routes are pushed.
		next := s.PlannedFrom(c.End)
		next.Reason = c.Reason
		m.leapToPlanned(c, next, exact)
		m.openPlanned(Handover{c.Shard, next})
		return
	}
	if !m.canServe(c.Replicas) {
		return
	}
	s, shared, ended := m.edit(c.Shard), c.End, c.End
	// It takes no epoch store to begin a planned or an agreed epoch, so no confirmation rules that out.
	if m.endsOnAGuess(s) && (!c.Confirmed || s.Planned != nil || c.Agreed) {
		last, end := c.Epoch, c.End
		if s.RebuiltIn == c.Epoch {
			c = s.keepCheckpointed(c)
			last, end = s.keepUnsure(c)
			ended = end
		}
		lost := record.Range{From: end, To: m.afterGuess(max(end, c.End))}
		s.Lost = slices.Clone(s.Lost).Add(lost)
		shared = min(end, max(c.Sure, open.Start))
		c.End, c.Epoch = lost.To, max(last+guessedEpochs, record.Epoch(m.Floor))
	}
	s.Found, s.FoundSkips, s.Planned = nil, false, nil
	m.noteBranch(s, record.Range{From: shared, To: c.End})
	c.Epoch, c.End = m.skipAll(s, c.Epoch, c.End, exact)
	skipped := m.skipAfterVoid(open, c.End-ended)
	s.Add(Segment{
		Epoch: c.Epoch + 1, Start: c.End + skipped, Skipped: skipped, Replicas: c.Replicas, WriterAddr: m.Addr(c.Replicas[0].Node), Reason: c.Reason,
	}, s.Base())
}

func (m *Map) reorder(r Reorder) {
	sorted := func(homes []NodeID) []NodeID { return slices.Sorted(slices.Values(homes)) }
	if m.HasShard(r.Shard) && slices.Equal(sorted(r.Homes), sorted(m.Shards[r.Shard].Homes)) {
		m.edit(r.Shard).Homes = r.Homes
	}
}

// Accepted reports whether the map has given l up.
func (m *Map) Accepted(l Loss) bool {
	switch {
	case !m.HasShard(l.Shard):
		return false
	case l.Epoch != 0:
		return m.Shards[l.Shard].Abandoned >= l.Epoch
	}
	return len(m.Shards[l.Shard].Lost.Gaps(l.Range)) == 0
}

func (m *Map) accept(l Loss, unixSeconds int64) {
	if !m.HasShard(l.Shard) {
		return
	}
	if s := m.edit(l.Shard); l.Epoch != 0 {
		s.Abandoned, m.Floor = max(s.Abandoned, l.Epoch), max(m.Floor, m.floorAt(unixSeconds))
	} else {
		s.Lost = slices.Clone(s.Lost).Add(l.Range)
		s.StateLostTo = max(s.StateLostTo, l.StateTo)
		if l.WithState {
			s.giveUpState()
		}
	}
}
