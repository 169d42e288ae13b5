package archive

import (
	"cmp"
	"slices"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/storage/pack"
)

func byOffset(e record.Entry, offset record.Offset) int { return cmp.Compare(e.Offset, offset) }

// Refill implements history.Archive. The new packs count as never purged, so the next purge looks at them again.
func (a *Archive) Refill(of history.ArchivedShard, entries []record.Entry) (*shardmap.Volume, error) {
	v, found := volumeWith(of, entries[0].Offset)
	if !found {
		return nil, nil
	}
	x, err := a.loadIndex(of, v)
	if err != nil {
		return nil, err
	}
	packs, tables, replaced := slices.Clone(x.packs), pack.Directory{}, record.Ranges{}
	for i, old := range x.packs {
		n, _ := slices.BinarySearchFunc(entries, old.Range.To, byOffset)
		if n == 0 {
			continue
		}
		p, err := a.refillPack(of, old.Object, entries[:n])
		if err != nil {
			return nil, blame(err, of, v, old.Object, packKind)
		}
		packs[i], entries = listedPack{Object: p.Object}, entries[n:]
		if tables, replaced = append(tables, p.table), replaced.Add(p.Range); len(tables) == packsPerCheck {
			break
		}
	}
	refilled, err := a.putIndex(of, v.Index.Range, packs, append(tables, x.table.Without(replaced)))
	return &refilled, err
}

// refillPack uploads a pack again, with some records in place of whatever it has at their offsets.
func (a *Archive) refillPack(of history.ArchivedShard, o shardmap.Object, entries []record.Entry) (checkedPack, error) {
	p, err := a.downloadPack(of, o)
	if err != nil {
		return p, err
	}
	all := record.Thinner{Removal: new(record.Removal)}
	a.computing.Lock()
	err = p.opened.Thin(&all, func() {})
	a.computing.Unlock()
	if err != nil {
		return p, err
	}
	all.Left = slices.DeleteFunc(all.Left, func(e record.Entry) bool {
		_, found := slices.BinarySearchFunc(entries, e.Offset, byOffset)
		return found
	})
	for _, e := range entries {
		if slices.ContainsFunc(p.opened.Stretches, func(s record.Stretch) bool { return s.Epoch == e.Epoch && has(s.Range, e.Offset) }) {
			all.Left = append(all.Left, e)
		}
	}
	return a.putPack(of, o.Range, p.opened.Stretches, all.Finish())
}
