package archive

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/storage/pack"
)

// packsPerPurge bounds how long a shard's uploads wait for one.
const packsPerPurge = 32

// A thinning says which removals a pack has been written without. It is zero for one that was never purged.
type thinning struct {
	_ struct{} `cbor:",toarray"`
	// Floors is a hash of how far into the pack each namespace's floor was.
	Floors uint64
	Purged record.Offset
}

// thinningBy counts only the namespaces that differ from the one around them, so that adding one doesn't have every pack read again.
func thinningBy(removal *record.Removal, span record.Range) thinning {
	within := func(floor record.Offset) uint64 { return uint64(min(max(floor, span.From), span.To)) }
	t := thinning{Purged: removal.Purged}
	for i, f := range removal.Floors {
		if within(f.Offset) != within(removal.Floors[:i].Of([]byte(f.Prefix))) {
			t.Floors += xxhash.Sum64(binary.LittleEndian.AppendUint64([]byte(f.Prefix), within(f.Offset)))
		}
	}
	return t
}

// hasOnlyStubs goes by an extent's size. A stub has two bytes beside its name, or three if it is a deletion's.
func hasOnlyStubs(stream []byte, x pack.Extent) bool {
	return x.Bytes <= x.Records*uint64(len(stream)+2)+1
}

// dueForPurge returns the positions of the packs that may have removed records.
func (x *index) dueForPurge(removal *record.Removal, floor record.Offset) (due []int, _ error) {
	trimmed := map[shardmap.Object]record.Offset{}
	for stream, trim := range removal.Trims {
		for _, f := range record.TrimmedWith(stream) {
			for extent, err := range x.table.ExtentsOf(f, record.Range{From: floor, To: trim.Purged(removal.Purged)}) {
				if err != nil {
					return nil, err
				}
				for next := extent.From; next < extent.To && !hasOnlyStubs([]byte(stream), extent); {
					o, listed := x.packWith(max(next, floor))
					if trimmed[o], next = max(trimmed[o], min(trim.At+1, removal.Purged)), o.Range.To; !listed {
						next = math.MaxUint64
					}
				}
			}
		}
	}
	for i, p := range x.packs {
		if p.Range.To > floor && (trimmed[p.Object] > p.Thinned.Purged || thinningBy(removal, p.Range).Floors != p.Thinned.Floors) {
			due = append(due, i)
		}
	}
	return due, nil
}

// Purge implements history.Archive. It passes over what is damaged, or that would keep all the rest from being purged.
func (a *Archive) Purge(of history.ArchivedShard, removal *record.Removal) (_ *shardmap.Volume, damage error) {
	_, highest := removal.Floors.Under("")
	for _, v := range of.Volumes {
		if v.Index.Range.From >= max(highest, removal.Purged) {
			break
		}
		var x *index
		var due []int
		err := a.useIndex(of, v, func(opened *index) (err error) {
			x = opened
			due, err = x.dueForPurge(removal, of.Floor)
			return err
		})
		var purged *shardmap.Volume
		if err == nil {
			purged, err = a.purgeVolume(of, v, x, due, removal)
		}
		if isDamage(err) {
			damage = err
		} else if err != nil || purged != nil {
			return purged, err
		}
	}
	return nil, damage
}

func (a *Archive) purgeVolume(of history.ArchivedShard, v shardmap.Volume, x *index, due []int, removal *record.Removal) (_ *shardmap.Volume, damage error) {
	packs, tables, replaced := slices.Clone(x.packs), pack.Directory{}, record.Ranges{}
	for _, i := range due {
		thin, err := a.purgePack(of, packs[i].Object, removal)
		if isDamage(err) {
			damage = blame(err, of, v, packs[i].Object, packKind)
			continue
		} else if err != nil {
			return nil, err
		}
		packs[i] = listedPack{Object: thin.Object, Thinned: thinningBy(removal, thin.Range)}
		if tables, replaced = append(tables, thin.table), replaced.Add(thin.Range); len(tables) == packsPerPurge {
			break
		}
	}
	if len(tables) == 0 {
		return nil, damage
	}
	purged, err := a.putIndex(of, v.Index.Range, packs, append(tables, x.table.Without(replaced)))
	return &purged, err
}

func (a *Archive) purgePack(of history.ArchivedShard, o shardmap.Object, removal *record.Removal) (checkedPack, error) {
	p, err := a.downloadPack(of, o)
	if err != nil {
		return p, err
	}
	// Every record here is committed, so a stream's last stub can stand for its others.
	committed := *removal
	committed.EndOf = func(record.Epoch) (record.Offset, bool) { return math.MaxUint64, true }
	thinner := record.Thinner{Removal: &committed}
	a.computing.Lock()
	err = p.opened.Thin(&thinner, func() {})
	a.computing.Unlock()
	if err != nil || !thinner.Changed {
		return p, err
	}
	return a.putPack(of, o.Range, p.opened.Stretches, thinner.Finish())
}
