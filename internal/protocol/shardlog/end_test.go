package shardlog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// segmentOn returns a segment that starts at offset 10, on nodes 1 (its writer) to n, each in boot 1.
func segmentOn(n int) shardmap.Segment {
	segment := shardmap.Segment{Epoch: 1, Start: 10}
	for i := range n {
		segment.Replicas = append(segment.Replicas, shardmap.Replica{Node: shardmap.NodeID(i + 1), Boot: 1})
	}
	return segment
}

func span(from, to record.Offset) record.Range { return record.Range{From: from, To: to} }

// running is the reply of a replica that has not restarted.
func running(node shardmap.NodeID, tail record.Offset) Reply {
	return Reply{shardmap.Replica{Node: node, Boot: 1}, peer.Sealed{Tail: tail, Held: record.Ranges{}.Add(span(10, tail))}}
}

func restarted(node shardmap.NodeID, held ...record.Range) Reply {
	return Reply{shardmap.Replica{Node: node, Boot: 2}, peer.Sealed{Held: held}}
}

func vouched(reply Reply) Reply {
	reply.Trusted = true
	return reply
}

func allBut(lost []shardmap.NodeID) func(shardmap.NodeID) bool {
	return func(node shardmap.NodeID) bool { return !slices.Contains(lost, node) }
}

func TestChooseEnd(t *testing.T) {
	type nodes = []shardmap.NodeID
	withGap := restarted(2, span(10, 12), span(14, 16))
	for _, c := range []struct {
		name      string
		replicas  int
		committed record.Offset
		replies   []Reply
		lost      nodes
		want      record.Range
		evidence  Evidence
	}{
		{"epoch 0 has nobody to ask", 0, 0, nil, nil, span(10, 10), AllButOne},
		{"one follower", 3, 0, []Reply{running(2, 15)}, nil, record.Range{}, Incomplete},
		{"both followers", 3, 0, []Reply{running(2, 15), running(3, 12)}, nil, span(12, 15), AllButOne},
		{"the map knows of a commit", 3, 14, []Reply{running(2, 15), running(3, 12)}, nil, span(14, 15), AllButOne},
		{"the writer alone", 3, 0, []Reply{running(1, 15)}, nil, span(10, 15), TheWriter},
		{"the only follower", 2, 0, []Reply{running(2, 15)}, nil, span(10, 15), AllButOne},
		{"a restarted writer", 3, 0, []Reply{restarted(1, span(10, 15)), running(3, 12)}, nil, record.Range{}, Incomplete},
		{"a restarted follower", 3, 0, []Reply{restarted(2, span(10, 15)), running(3, 12)}, nil, record.Range{}, Incomplete},
		{"a follower that is vouched for", 3, 0, []Reply{vouched(restarted(2, span(10, 15))), running(3, 12)}, nil, span(12, 15), AllButOne},
		{"vouched for, but with a gap", 3, 0, []Reply{vouched(withGap), running(3, 11)}, nil, record.Range{}, Incomplete},
		{"all restarted", 3, 0, []Reply{restarted(1), restarted(2, span(10, 15)), restarted(3, span(10, 12))}, nil, span(12, 15), EveryDisk},
		{"a gap that no good disk fills", 3, 0, []Reply{restarted(1, span(10, 11)), withGap, restarted(3)}, nil, span(11, 12), EveryDisk},
		{"a lost disk", 3, 0, []Reply{restarted(2, span(10, 15)), running(3, 12)}, nodes{1}, span(12, 15), EveryDisk},
		{"a lost disk and a silent one", 3, 0, []Reply{running(3, 12)}, nodes{1}, record.Range{}, Incomplete},
		{"a lost disk and a gap that is filled", 3, 0, []Reply{withGap, running(3, 14)}, nodes{1}, span(14, 16), EveryDisk},
		{"a lost disk and a gap", 3, 0, []Reply{withGap, running(3, 11)}, nodes{1}, span(14, 16), TooManyBadDisks},
		{"two lost disks", 3, 0, []Reply{running(3, 12)}, nodes{1, 2}, span(10, 12), TooManyBadDisks},
	} {
		got, evidence := ChooseEnd(segmentOn(c.replicas), c.committed, c.replies, allBut(c.lost))
		if evidence != c.evidence || (evidence != Incomplete && got != c.want) {
			t.Errorf("%s: got %v by %q, want %v by %q", c.name, got, evidence, c.want, c.evidence)
		}
	}
}

// An aftermath is a random sealed epoch, of which the test knows the truth.
type aftermath struct {
	segment shardmap.Segment
	// commit is how far two replicas had synced.
	commit   record.Offset
	replies  []Reply
	lost     []shardmap.NodeID
	badDisks int
}

func randomAftermath(random *rand.Rand) aftermath {
	a := aftermath{segment: segmentOn(2 + random.IntN(2))}
	var tails []record.Offset
	for i := range a.segment.Replicas {
		tails = append(tails, 10+record.Offset(random.IntN(7)))
		tails[i] = min(tails[i], tails[0]+record.Offset(random.IntN(2))) // A follower may sync before the writer.
	}
	sorted := slices.Sorted(slices.Values(tails))
	a.commit = sorted[len(sorted)-2]
	for i, replica := range a.segment.Replicas {
		reply := restarted(replica.Node, record.Ranges{}.Add(span(10, tails[i]))...)
		switch random.IntN(6) {
		case 0:
			continue // It is silent.
		case 1:
			a.lost, a.badDisks = append(a.lost, replica.Node), a.badDisks+1
			continue
		case 2:
			reply.Held, a.badDisks = nil, a.badDisks+1
			for offset := a.segment.Start; offset < tails[i]; offset++ {
				if random.IntN(3) > 0 {
					reply.Held = reply.Held.Add(span(offset, offset+1))
				}
			}
		case 3:
			reply = running(replica.Node, tails[i])
			if i == 0 {
				reply = running(replica.Node, slices.Max(tails)) // A writer that lives syncs all that it sent.
			}
		case 4:
			reply.Trusted = random.IntN(2) == 0
		}
		a.replies = append(a.replies, reply)
	}
	random.Shuffle(len(a.replies), func(i, j int) { a.replies[i], a.replies[j] = a.replies[j], a.replies[i] })
	return a
}

// naiveEnd is ChooseEnd's twin. It goes offset by offset, and pair by pair of
// replicas that could have committed a record between them.
func naiveEnd(a aftermath) (end record.Offset, sufficient bool) {
	const beyond = 20
	count := func(ok func(Reply) bool) (n int) {
		for _, reply := range a.replies {
			if ok(reply) {
				n++
			}
		}
		return n
	}
	held := func(offset record.Offset) bool {
		return count(func(r Reply) bool { return r.Held.Reach(offset) > offset }) > 0
	}
	end = a.segment.Start
	for held(end) || count(func(r Reply) bool { return r.Held.End() > end }) >= 2 {
		end++
	}
	badDisks, gap := len(a.lost), false
	for offset := end; offset < beyond; offset++ {
		gap = gap || held(offset)
	}
	if gap {
		badDisks++
	}
	certain := func(replica shardmap.Replica) bool {
		return count(func(r Reply) bool { return r.From == replica || (r.From.Node == replica.Node && r.Trusted && !gap) }) > 0
	}
	everyPair := true
	for i, first := range a.segment.Replicas {
		for _, second := range a.segment.Replicas[:i] {
			everyPair = everyPair && (certain(first) || certain(second))
		}
	}
	writer := count(func(r Reply) bool { return r.From == a.segment.Writer() }) > 0
	everyDisk := len(a.replies)+len(a.lost) == len(a.segment.Replicas) && badDisks <= 1
	return end, everyPair || writer || everyDisk
}

func TestChooseEndAgreesWithItsTwinAndKeepsEveryCommit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		a := randomAftermath(random)
		got, evidence := ChooseEnd(a.segment, 0, a.replies, allBut(a.lost))
		end, sufficient := naiveEnd(a)
		if evidence.Sufficient() != sufficient || (sufficient && got.To != end) {
			t.Fatalf("got %v by %q, but the twin says %d, %t, for %+v", got, evidence, end, sufficient, a)
		}
		if sufficient && a.badDisks <= 1 && got.To < a.commit {
			t.Fatalf("%v by %q cuts off committed records of %+v", got, evidence, a)
		}
	}
}
