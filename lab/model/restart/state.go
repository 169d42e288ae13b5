package restart

import (
	"fmt"
	"math/bits"
)

// A search holds millions of states, so everything in one is a byte or made of bytes.
const (
	maxNodes   = 5
	maxTerm    = 7
	maxEntries = 8
)

type state struct {
	nodes [maxNodes]node
	// reigns has what the leader of each term did. Every log is a prefix of one of theirs.
	reigns [maxTerm + 1]reign
	budget
	violation violation
}

type reign struct {
	// log is empty if the term has had no leader.
	log            log
	length, commit index
	// inherited is what the leader had applied when it won.
	inherited index
}

type node struct {
	term  term
	role  role
	voted bool
	last  logEnd
	// applied is the last change of voters that the node knows to be committed.
	applied index
	// candidacy outlives a restart, as its messages do.
	candidacy candidacy
	// match has what each node has acknowledged to this one as leader, beyond its commit.
	match [maxNodes]index

	stage stage
	// old is set from a rollback until the node has caught up. The node itself can't see it.
	old   bool
	check check
	// forgetful is set for good by a rollback: a pre-vote of this node may be from an earlier boot.
	forgetful  bool
	left       leftFarewell
	leftBehind machine
	// retired is set for a node that is gone although its disk was sound.
	retired bool
}

type candidacy struct {
	term  term
	last  logEnd
	votes set
}

type role uint8

const (
	follower role = iota
	candidate
	leader
)

type stage uint8

const (
	running stage = iota
	// A node that is checking takes no part in Raft. It may also be taken to be down.
	checking
	// A node that is behind has passed its check, but its log is older than it may once have been.
	behind
	// A node that is gone has lost its disk. An empty one may answer at its address.
	gone
)

var goneNode = node{stage: gone, last: newLogEnd(1, 0)}

type (
	id    uint8
	term  uint8
	index uint8
)

func (n id) String() string { return string(rune('a' + n)) }

// A set of nodes has a bit for each.
type set uint8

func firstNodes(count int) set { return 1<<count - 1 }

func (s set) has(n id) bool    { return s&(1<<n) != 0 }
func (s set) with(n id) set    { return s | 1<<n }
func (s set) without(n id) set { return s &^ (1 << n) }
func (s set) size() int        { return bits.OnesCount8(uint8(s)) }

func (s set) isQuorumOf(voters set) bool { return 2*(s&voters).size() > voters.size() }

func (s set) each(yield func(id) bool) {
	for rest := s; rest != 0; rest &= rest - 1 {
		if !yield(id(bits.TrailingZeros8(uint8(rest)))) {
			return
		}
	}
}

func (s set) String() (names string) {
	for n := range s.each {
		names += n.String()
	}
	return "{" + names + "}"
}

// An entry has a term, and the new voters if it changes them.
type entry uint8

func newEntry(t term, voters set) entry { return entry(t)<<maxNodes | entry(voters) }

func (e entry) term() term     { return term(e >> maxNodes) }
func (e entry) voters() set    { return set(e) & firstNodes(maxNodes) }
func (e entry) isChange() bool { return e.voters() != 0 }

// A logEnd is the term and index of a last entry. With one leader to a term it
// identifies a whole log. The end of a newer log is greater.
type logEnd uint8

func newLogEnd(t term, i index) logEnd { return logEnd(t)<<4 | logEnd(i) }

func (e logEnd) term() term     { return term(e >> 4) }
func (e logEnd) index() index   { return index(e & 15) }
func (e logEnd) String() string { return fmt.Sprintf("entry %d of term %d", e.index(), e.term()) }

// A log's entry 0 has the founders.
type log [maxEntries]entry

func (l *log) endAt(i index) logEnd { return newLogEnd(l[i].term(), i) }
func (l *log) votersAt(i index) set { return l[l.lastChange(i)].voters() }

// everVoters returns the nodes that have voted at any time up to i.
func (l *log) everVoters(i index) (voters set) {
	for _, e := range l[:i+1] {
		voters |= e.voters()
	}
	return voters
}

// lastChange returns the index of the last change of voters up to i.
func (l *log) lastChange(i index) index {
	for !l[i].isChange() {
		i--
	}
	return i
}

func (r *reign) began() bool { return r.log[0] != 0 }

func (s *state) logOf(n id) *log { return &s.reigns[s.nodes[n].last.term()].log }

// votersOf returns the voters among whom a node counts quorums.
func (s *state) votersOf(n id) set { return s.logOf(n).votersAt(s.nodes[n].applied) }

// pendingVotersOf returns the voters by the last change in a node's log, applied or not.
func (s *state) pendingVotersOf(n id) set { return s.logOf(n).votersAt(s.nodes[n].last.index()) }

func (s *state) hasPendingChange(n id) bool {
	return s.logOf(n).lastChange(s.nodes[n].last.index()) != s.nodes[n].applied
}

// contains reports whether the first of two logs begins with the second.
func (s *state) contains(whole, prefix logEnd) bool {
	return prefix.index() <= whole.index() && s.reigns[whole.term()].log.endAt(prefix.index()) == prefix
}

// committed returns the longest committed log, and its length.
func (s *state) committed() (*log, index) {
	longest := &s.reigns[1]
	for t := range s.reigns {
		if s.reigns[t].commit > longest.commit {
			longest = &s.reigns[t]
		}
	}
	return &longest.log, longest.commit
}

func (s *state) lastLedTerm() term {
	t := term(maxTerm)
	for !s.reigns[t].began() {
		t--
	}
	return t
}
