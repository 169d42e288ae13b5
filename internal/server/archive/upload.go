package archive

import (
	"bytes"
	"errors"
	"slices"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/storage/pack"
)

// A new pack's volume takes in the newest ones, until the next is volumeRatio times as large. So a shard has few
// volumes, and each stream's entry is uploaded a few times in all. The limits bound the memory and the time of any one job.
const (
	volumeRatio    = 4
	maxVolumePacks = 4096
	maxIndexBytes  = 16 << 20
)

// Extend implements history.Archive.
func (a *Archive) Extend(of history.ArchivedShard, span record.Range, pages [][]record.Entry) (shardmap.Volume, error) {
	entries := slices.Concat(pages...)
	var stretches []record.Stretch
	for _, e := range entries {
		stretches = record.AppendStretch(stretches, record.Stretch{Epoch: e.Epoch, Range: record.Range{From: e.Offset, To: e.Offset + 1}})
	}
	entries = slices.DeleteFunc(entries, func(e record.Entry) bool { return bytes.Equal(e.Record, record.Hole) })
	added, err := a.putPack(of, span, stretches, entries)
	if err != nil {
		return shardmap.Volume{}, err
	}
	packs, tables, size := []listedPack{{Object: added.Object}}, pack.Directory{added.table}, added.tableBytes
	for _, v := range slices.Backward(of.Volumes) {
		if size += v.Index.Size; v.Packs >= volumeRatio*len(packs) || v.Packs+len(packs) > maxVolumePacks || size > maxIndexBytes {
			break
		}
		x, err := a.loadIndex(of, v)
		if isDamage(err) {
			break // Damage to old records must not keep new ones out.
		} else if err != nil {
			return shardmap.Volume{}, err
		}
		packs, tables, span.From = slices.Concat(x.packs, packs), append(tables, x.table), v.Index.Range.From
	}
	packs = slices.DeleteFunc(packs, func(p listedPack) bool { return p.Range.To <= of.Floor })
	return a.putIndex(of, span, packs, tables)
}

// A checkedPack is a whole pack in memory, all of whose blocks have been decoded.
type checkedPack struct {
	shardmap.Object
	contents   []byte
	opened     *pack.Pack
	table      *pack.Table
	tableBytes int64
}

func (a *Archive) putPack(of history.ArchivedShard, span record.Range, stretches []record.Stretch, entries []record.Entry) (checkedPack, error) {
	var file bytes.Buffer
	a.computing.Lock()
	cut, err := pack.NewCut(of.Shard, stretches, entries)
	if err == nil {
		file.Grow(cut.Bytes)
		err = cut.WritePack(&file)
	}
	a.computing.Unlock()
	if err != nil {
		return checkedPack{}, err
	}
	p, err := a.checkPack(of, newObject(of, span, cut.Digest, file.Len()), file.Bytes(), cut)
	if err != nil {
		return p, err
	}
	return p, a.bucket.Put(nameOf(of, p.Object, packKind), p.contents)
}

// checkPack also compares the records with a cut's, unless that is nil.
func (a *Archive) checkPack(of history.ArchivedShard, o shardmap.Object, contents []byte, cut *pack.Cut) (p checkedPack, err error) {
	a.computing.Lock()
	defer a.computing.Unlock()
	p = checkedPack{Object: o, contents: contents}
	if p.opened, err = openPack(of, o, pack.Bytes(contents)); err != nil {
		return p, err
	}
	var table bytes.Buffer
	if cut != nil {
		err = cut.Verify(p.opened, &table)
	} else {
		err = p.opened.WriteTable(&table)
	}
	if p.tableBytes = int64(table.Len()); err == nil {
		p.table, err = pack.OpenTable(pack.Bytes(table.Bytes()), p.tableBytes)
	}
	return p, err
}

func (a *Archive) downloadPack(of history.ArchivedShard, o shardmap.Object) (checkedPack, error) {
	contents, err := download(a.bucket, nameOf(of, o, packKind), o)
	if err != nil {
		return checkedPack{}, err
	}
	return a.checkPack(of, o, contents, nil)
}

var errSound = errors.New("another node would give it up as damaged, and this one can read it")

// ReadBack implements history.Archive. It goes past the caches and the mirror.
func (a *Archive) ReadBack(of history.ArchivedShard) error {
	v := of.Staged.Volume
	if err := a.confirmCut(of, v.Index.Range.To); err != nil || v.Packs == 0 {
		return err
	}
	contents, err := downloadIndex(a.bucket, of, v)
	if err != nil {
		return err
	}
	x, err := openIndex(pack.Bytes(contents), v.Index.Size)
	if err != nil {
		return blame(err, of, v, v.Index, indexKind)
	}
	for _, o := range x.packs {
		if o.Change == v.Index.Change {
			if _, err := a.downloadPack(of, o.Object); err != nil {
				return blame(err, of, v, o.Object, packKind)
			}
		}
	}
	return nil
}

// These bound how long a shard's uploads wait for a job that reads its packs.
const (
	packsPerCheck = 256
	bytesPerCheck = 128 << 20
)

// Confirm implements history.Archive.
func (a *Archive) Confirm(of history.ArchivedShard, span record.Range, witnesses []shardmap.Member) (record.Offset, error) {
	if err := a.checkWitnesses(of.Cluster, witnesses); err != nil {
		return span.From, err
	}
	end, failure := a.checkPacks(of, span)
	if err := a.checkWitnesses(of.Cluster, witnesses); err != nil { // A mount may have gone meanwhile.
		return span.From, err
	}
	return end, failure
}

// checkPacks reads the first packs that end within a range, and returns how far they are sound, even if it also fails.
// It checks no index, since that can be made again.
func (a *Archive) checkPacks(of history.ArchivedShard, span record.Range) (record.Offset, error) {
	for packs, size := 0, int64(0); packs < packsPerCheck && size < bytesPerCheck; packs++ {
		v, o, found, err := a.namedPack(of, span.From)
		if !found || o.Range.To > span.To {
			return span.From, err
		}
		if _, err = a.downloadPack(of, o); err == nil {
			// Readers ask for parts, and a server that gives whole objects may still fail at that.
			_, err = openPack(of, o, objectReader{a.bucket, nameOf(of, o, packKind)})
		}
		if err != nil {
			return span.From, blame(err, of, v, o, packKind)
		}
		span.From, size = o.Range.To, size+o.Size
	}
	return span.From, nil
}

// namedPack returns the pack from which the cluster reads an offset, and its volume.
func (a *Archive) namedPack(of history.ArchivedShard, offset record.Offset) (v shardmap.Volume, o shardmap.Object, found bool, err error) {
	if v, found = volumeWith(of, offset); found {
		err = a.useIndex(of, v, func(x *index) error {
			o, found = x.packWith(offset)
			return nil
		})
	}
	return v, o, found && err == nil, err
}

// confirmCut fails if a staged volume ends inside another, which this node can read beyond there.
// A node that sees the wrong bucket finds everything missing, and would otherwise empty the archive.
func (a *Archive) confirmCut(of history.ArchivedShard, end record.Offset) error {
	cut, inside := volumeWith(of, end)
	if !inside || cut.Index.Range.From == end && of.Staged.Volume.Packs > 0 {
		return nil
	}
	search, err := a.newSalvage(of, cut)
	if err != nil {
		return err
	}
	p, found, err := search.packWith(end)
	if found {
		return &history.ArchiveDamage{Name: nameOf(of, p.Object, packKind), Volume: cut, Object: p.Object, Cause: errSound}
	}
	return err
}
