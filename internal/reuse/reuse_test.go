package reuse

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAQueueBehavesLikeASlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var q Queue[int]
	var want []int
	for step := 1; step < 20000; step++ {
		switch choice, n := random.IntN(100), random.IntN(len(want)+1); {
		case choice < 60:
			q.Push(step)
			want = append(want, step)
		case choice < 85 && len(want) > 0:
			if got := q.Pop(); got != want[0] {
				t.Fatalf("step %d: popped %d, want %d", step, got, want[0])
			}
			want = want[1:]
		case choice == 85:
			q.DropOldest(n)
			want = want[n:]
		case choice == 86:
			q.KeepOldest(n)
			want = want[:n]
		case choice == 87:
			q.Reset()
			want = nil
		case choice < 95:
			q.ShrinkIfSparse()
		default:
			q.Shrink()
		}
		from := random.IntN(len(want) + 1)
		if got := slices.Concat(q.Parts(from, q.Len())); !slices.Equal(got, want[from:]) || from < len(want) && *q.At(from) != want[from] {
			t.Fatalf("step %d: from %d the queue has %v, want %v", step, from, got, want[from:])
		}
		if held := len(slices.DeleteFunc(slices.Clone(q.slots), func(v int) bool { return v == 0 })); held != len(want) {
			t.Fatalf("step %d: the buffer keeps %d items alive, want %d", step, held, len(want))
		}
	}
}

func TestAQueueGivesBackWhatABurstTook(t *testing.T) {
	var q Queue[int]
	for i := range 1000 {
		q.Push(i)
	}
	q.DropOldest(1000)
	for range 10 {
		q.Shrink()
	}
	if len(q.slots) != leastSlots {
		t.Errorf("an empty queue has %d slots", len(q.slots))
	}
}

func TestPiecesOfASlabNeverOverlap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var slab Slab[int]
	var pieces [][]int
	for i := range 1000 {
		n := random.IntN(1 << random.IntN(12))
		piece := slab.Take(n)
		if len(piece) != n || cap(piece) != n {
			t.Fatalf("a piece of %d has length %d and capacity %d", n, len(piece), cap(piece))
		}
		for j := range piece {
			piece[j] += i
		}
		pieces = append(pieces, piece)
	}
	for i, piece := range pieces {
		if slices.ContainsFunc(piece, func(v int) bool { return v != i }) {
			t.Fatalf("piece %d was written through another", i)
		}
	}
}
