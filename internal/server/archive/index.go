package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"maps"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/storage/logfile"
	"github.com/harborline/tideline/internal/server/storage/pack"
)

// An index says what is in a volume. Its object is:
//
//	a table of package pack | the list of packs, as CBOR | checksum of the list (4) | size of those two (4)
//
// Each new stream must be looked for in every volume of its shard. So a node takes an index from the
// bucket only whole, and keeps it in its mirror. Neither appends nor reads of new streams then need the bucket.
type index struct {
	table *pack.Table
	// packs is in order, and leaves no gap. A pack may overlap the one before.
	packs []listedPack
	// inMemory is the size of the object, unless the table is read from the mirror.
	inMemory int
}

type listedPack struct {
	shardmap.Object `cbor:"1,keyasint"`
	Thinned         thinning `cbor:"2,keyasint,omitzero"`
}

const listSizeBytes = 4

func (x *index) Footprint() int {
	const openTableBytes, objectBytes = 16 << 10, 64
	return openTableBytes + len(x.packs)*objectBytes + x.inMemory
}

// packWith returns the pack whose range has an offset.
func (x *index) packWith(offset record.Offset) (shardmap.Object, bool) {
	i := sort.Search(len(x.packs), func(i int) bool { return x.packs[i].Range.To > offset })
	if i == len(x.packs) || x.packs[i].Range.From > offset {
		return shardmap.Object{}, false
	}
	return x.packs[i].Object, true
}

// putIndex uploads the index of a volume with some packs, whose streams are in the tables.
func (a *Archive) putIndex(of history.ArchivedShard, span record.Range, packs []listedPack, tables pack.Directory) (shardmap.Volume, error) {
	var table bytes.Buffer
	a.computing.Lock()
	err := tables.Merge(&table, of.Shard, of.Floor)
	a.computing.Unlock()
	if err != nil {
		return shardmap.Volume{}, err
	}
	contents := logfile.Seal(codec.Append(table.Bytes(), packs), table.Len(), 0)
	contents = binary.LittleEndian.AppendUint32(contents, uint32(len(contents)-table.Len()))

	v := shardmap.Volume{Packs: len(packs)}
	v.Index = newObject(of, span, xxhash.Sum64(contents), len(contents))
	for _, p := range packs {
		v.Bytes += p.Size
	}
	return v, a.bucket.Put(nameOf(of, v.Index, indexKind), contents)
}

func openIndex(source io.ReaderAt, size int64) (*index, error) {
	var end [listSizeBytes]byte
	if _, err := source.ReadAt(end[:], size-listSizeBytes); err != nil {
		return nil, err
	}
	tableBytes := size - listSizeBytes - int64(binary.LittleEndian.Uint32(end[:]))
	if tableBytes < 0 {
		return nil, errOtherContents
	}
	sealed := make([]byte, size-listSizeBytes-tableBytes)
	if _, err := source.ReadAt(sealed, tableBytes); err != nil {
		return nil, err
	}
	x := new(index)
	if list, ok := logfile.Unseal(sealed, 0); !ok || codec.Decode(list, &x.packs) != nil {
		return nil, errOtherContents
	}
	if whole, ok := source.(pack.Bytes); ok {
		x.inMemory = len(whole)
	}
	var err error
	x.table, err = pack.OpenTable(source, tableBytes)
	return x, err
}

// downloadIndex returns all of an index, and has checked its digest.
func downloadIndex(from Bucket, of history.ArchivedShard, v shardmap.Volume) ([]byte, error) {
	contents, err := download(from, nameOf(of, v.Index, indexKind), v.Index)
	if err == nil && xxhash.Sum64(contents) != v.Index.Digest {
		err = errOtherContents
	}
	return contents, blame(err, of, v, v.Index, indexKind)
}

// loadIndex opens an index in memory, from the mirror or else the bucket.
func (a *Archive) loadIndex(of history.ArchivedShard, v shardmap.Volume) (*index, error) {
	contents, err := downloadIndex(a.mirror, of, v)
	if err != nil {
		if contents, err = downloadIndex(a.bucket, of, v); err != nil {
			return nil, err
		}
	}
	return openIndex(pack.Bytes(contents), v.Index.Size)
}

// useIndex calls read with a volume's index. If that fails with the mirror's copy, it replaces the copy and tries again.
func (a *Archive) useIndex(of history.ArchivedShard, v shardmap.Volume, read func(*index) error) error {
	if a.useMirrored(of, v.Index, read) == nil {
		return nil
	}
	name := nameOf(of, v.Index, indexKind)
	// Under its usual name, this could share another reader's failure to open the mirror's copy.
	const downloaded = " from the bucket"
	return a.indexes.use(name+downloaded, func() (*index, error) {
		contents, err := downloadIndex(a.bucket, of, v)
		if err != nil {
			return nil, err
		}
		_ = a.mirror.Put(name, contents) // A disk without room must not fail the read. Mirror reports it.
		return openIndex(pack.Bytes(contents), v.Index.Size)
	}, read)
}

func (a *Archive) useMirrored(of history.ArchivedShard, o shardmap.Object, read func(*index) error) error {
	name := nameOf(of, o, indexKind)
	return a.indexes.use(name, func() (*index, error) { return openIndex(objectReader{a.mirror, name}, o.Size) }, read)
}

// Mirror implements history.Archive. Old copies go only once all the new ones are there, since they serve while the bucket is down.
func (a *Archive) Mirror(of history.ArchivedShard) (damage error) {
	folder := folderOf(of)
	strays, err := a.mirror.List(folder)
	if err != nil {
		return err
	}
	for _, v := range of.Volumes {
		base := baseName(v.Index, indexKind)
		if strays[base] != v.Index.Size {
			contents, err := downloadIndex(a.bucket, of, v)
			if isDamage(err) {
				damage = cmp.Or(damage, err)
			} else if err != nil {
				return err
			} else if err := a.mirror.Put(folder+base, contents); err != nil {
				return err
			}
		}
		delete(strays, base)
	}
	for _, base := range slices.Sorted(maps.Keys(strays)) {
		if err := a.mirror.Delete(folder + base); err != nil {
			return err
		}
	}
	return damage
}
