package disktest

import (
	"slices"
	"testing"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

// CopyPacks checks disk.Packs. from must have all of a log in packs, and to must be empty.
func CopyPacks(t *testing.T, log *Log, from, to Machine) {
	t.Helper()
	for _, run := range slices.Backward(log.Runs) {
		for offset := run.First; offset < run.End(); offset++ {
			if to.Disk().Held(run.Shard, run.Epoch).Has(offset) {
				continue
			}
			p, ok := from.Disk().PackWith(run.Shard, run.Epoch, offset)
			if !ok {
				t.Fatalf("no pack has offset %d of shard %d, epoch %d", offset, run.Shard, run.Epoch)
			}
			copyPack(t, run.Shard, p, from, to)
		}
	}
	log.Check(t, to, log.Runs)
	to.PowerCut()
	log.Check(t, to, log.Runs)
}

func copyPack(t *testing.T, shard record.ShardID, p disk.Pack, from, to Machine) {
	t.Helper()
	var pieces [][]byte
	for at := 0; at < p.Size; at += len(pieces[len(pieces)-1]) {
		Await(t, from, func(done func()) {
			from.Disk().ReadPack(shard, p.ID, at, 1+p.Size/3, func(piece []byte) { pieces = append(pieces, piece); done() })
		})
		if len(pieces[len(pieces)-1]) == 0 {
			t.Fatalf("pack %d has nothing at byte %d of %d", p.ID, at, p.Size)
		}
	}
	add := func(shard record.ShardID, p disk.Pack, pieces ...[]byte) (added bool) {
		Await(t, to, func(done func()) { to.Disk().AddPack(shard, p, pieces, func(ok bool) { added = ok; done() }) })
		return added
	}
	garbled, other := slices.Concat(pieces...), p
	garbled[int(p.ID*97)%len(garbled)]++
	other.Stretches = append([]record.Stretch{{Range: record.Range{To: 1}}}, p.Stretches...)
	if add(shard, p, garbled) || add(shard, p, pieces[1:]...) || add(shard, p, pieces[0]) || add(shard, other, pieces...) || add(shard+1, p, pieces...) {
		t.Fatalf("pack %d was added though it was damaged, or not as described", p.ID)
	}
	if !add(shard, p, pieces...) {
		t.Fatalf("pack %d was refused", p.ID)
	}
}
