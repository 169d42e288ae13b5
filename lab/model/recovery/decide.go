package recovery

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardlog"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A seat is a replica's place in its segment. The writer has the first.
type seat = shardmap.NodeID

// seats returns the nodes that are the open epoch's replicas, by seat.
func (s *state) seats() (nodes [shardmap.Copies]nodeID, count int) {
	for _, role := range [...]role{writer, follower} {
		for n := range nodeID(maxNodes) {
			if s.nodes[n].in(s.open).role == role {
				nodes[count] = n
				count++
			}
		}
	}
	return nodes, count
}

// An inquiry is all that the recoveries of the open epoch can learn.
type inquiry struct {
	// A recovery may know any offset from start to committed to be committed, from the
	// map's marks, a replica's memory or a checkpoint.
	start, committed offset
	seats            int
	replies          [shardmap.Copies]answers
	removed          [shardmap.Copies]bool
	// acceptedEnd is the one in any reply that has an acceptance.
	acceptedEnd offset
}

// An answer is the reply that one recovery has from a seat.
type answer struct {
	from seat
	reply
	marked bool
}

// A decision is an end that a recovery may choose, unless its evidence is too weak.
// The offsets from from to end must first be on two disks.
type decision struct {
	from, end offset
	evidence  shardlog.Evidence
	agreed    bool
	// answers is one choice that leads to the decision.
	answers []answer
}

func (d *decision) String() string {
	var heard []string
	for _, a := range d.answers {
		who := "a follower"
		if a.from == 0 {
			who = "the writer"
		}
		if a.marked && a.from == 0 {
			who += " whose grant may be used"
		} else if a.marked {
			who += " that has accepted"
		}
		heard = append(heard, fmt.Sprintf("%s (%v)", who, a.reply))
	}
	return fmt.Sprintf("a recovery hears %s, and chooses the end %d by %q", cmp.Or(strings.Join(heard, " and "), "nobody"), d.end, d.evidence)
}

// repeats reports whether two decisions lead to the same copies and the same close.
func (d *decision) repeats(other *decision) bool {
	return d.evidence.Sufficient() && other.evidence.Sufficient() && d.from == other.from && d.end == other.end && d.agreed == other.agreed
}

// decisions returns each decision that some choice among the replies leads to, and
// each choice that leads to a finding of too many bad disks.
func (m *shard) decisions(s *state) []*decision {
	nodes, count := s.seats()
	q := inquiry{start: s.start[s.open], committed: s.start[s.open], seats: count}
	last := s.open
	if m.mutant == savedBeforeClose {
		last = s.latest()
	}
	for q.committed < maxOffsets && s.open <= s.promised[q.committed] && s.promised[q.committed] <= last {
		q.committed++
	}
	for i, n := range nodes[:count] {
		q.replies[i], q.removed[i] = s.nodes[n].replies, s.nodes[n].removed
		if m.mutant == lostDiskHasNothing && q.removed[i] {
			q.replies[i][0].add(reply{standing: vouchedFor})
		}
		if i > 0 && q.replies[i][1] != 0 {
			q.acceptedEnd = m.agreedEnd(s)
		}
	}
	known, ok := m.decided.Load(q)
	if !ok {
		known, _ = m.decided.LoadOrStore(q, m.decide(q))
	}
	return known.([]*decision)
}

func (m *shard) decide(q inquiry) (decisions []*decision) {
	for answers := range q.choices(seat(q.seats)) {
		for committed := q.start; committed <= q.committed; committed++ {
			d := m.chooseEnd(q, committed, answers)
			if d.evidence != shardlog.Incomplete && !slices.ContainsFunc(decisions, d.repeats) {
				d.answers = slices.Clone(answers)
				decisions = append(decisions, new(d))
			}
		}
	}
	return decisions
}

// choices yields every way to hear at most one reply from each of the first seats. It reuses the slice.
func (q inquiry) choices(seats seat) iter.Seq[[]answer] {
	return func(yield func([]answer) bool) {
		if seats == 0 {
			yield(make([]answer, 0, shardmap.Copies))
			return
		}
		last := seats - 1
		var heard []answer
		for i, replies := range q.replies[last] {
			for _, r := range replies.list() {
				heard = append(heard, answer{last, r, i == 1})
			}
		}
		for others := range q.choices(last) {
			if !yield(others) {
				return
			}
			for _, a := range heard {
				if !yield(append(others, a)) {
					return
				}
			}
		}
	}
}

const (
	namedBoot shardmap.Boot = iota + 1
	laterBoot
)

// chooseEnd puts the answers to the real code.
func (m *shard) chooseEnd(q inquiry, committed offset, answers []answer) decision {
	replicas := make([]shardmap.Replica, 0, shardmap.Copies)
	for i := range seat(q.seats) {
		replicas = append(replicas, shardmap.Replica{Node: i, Boot: namedBoot})
	}
	messages := make([]shardlog.Reply, 0, shardmap.Copies)
	for _, a := range answers {
		message := shardlog.Reply{From: shardmap.Replica{Node: a.from, Boot: laterBoot}}
		if a.standing == running {
			message.From.Boot = namedBoot
		}
		message.Tail, message.Held = record.Offset(a.tail), a.held.ranges()
		message.Trusted = a.standing == vouchedFor || m.mutant == restartedIsCertain
		message.Granted = a.marked && a.from == 0
		if a.marked && a.from != 0 && m.mutant != acceptanceIgnored {
			message.Accepted = &shardmap.Takeover{End: record.Offset(q.acceptedEnd)}
		}
		messages = append(messages, message)
	}
	segment := shardmap.Segment{Start: record.Offset(q.start), Replicas: replicas}
	tail, evidence := shardlog.ChooseEnd(segment, record.Offset(committed), messages, func(i seat) bool { return !q.removed[i] })
	if m.mutant == oneReplyIsEnough && slices.ContainsFunc(answers, func(a answer) bool { return a.standing == running }) {
		evidence = shardlog.AllButOne
	}
	return decision{from: offset(tail.From), end: offset(tail.To), evidence: evidence, agreed: shardlog.Agreed(messages, tail) != nil}
}
