// Package archive keeps shards' committed records in a bucket. It implements history.Archive, and
// decides nothing: the map says which objects count (shardmap/archive.go).
//
// A shard's objects are in the folder CLUSTER/SHARD/, and are of three kinds:
//
//	FROM-TO-ERA-CHANGE-NODE-DIGEST-SIZE.pack      some megabytes of records, in the format of package pack
//	FROM-TO-ERA-CHANGE-NODE-DIGEST-SIZE.index     a volume's list of packs, and its table of streams (index.go)
//	FROM-TO-ERA-CHANGE-NODE-DIGEST-SIZE.snapshot  the rest of what a restore needs (snapshot.go)
//
// The map has each index's digest, and an index has each pack's. So an object that is damaged, or
// has taken another's name, gives an error and never a wrong answer.
//
//	upload.go   adds packs, and reads back what another node has added
//	read.go     answers queries, through a cache (cache.go)
//	streams.go  lists and measures streams, from the indexes alone
//	purge.go    writes packs again without the records that are removed
//	refill.go   writes packs again with the records that a lost history had purged
//	collect.go  deletes garbage, and finds damage
//	trash.go    keeps packs for a while before that
//	scrub.go    reads the packs that no disk has, to find more
//	mend.go     makes a damaged volume again
//	others.go   tells the objects of the cluster's other histories, and discards them for an operator
//	place.go    tells the cluster's bucket from a wrong one
//	finish.go   voids the final markers, so that writes can resume
//	remains.go  finds what is left of a cluster whose map is lost
//
// Package bucket has the two kinds of Bucket.
package archive

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/storage/pack"
)

// A Bucket holds immutable objects. Its methods may be called from any goroutine.
type Bucket interface {
	// Put stores an object durably. After an error it may be there whole, now or later.
	Put(name string, contents []byte) error
	// ReadAt fills b from an object. Its error is fs.ErrNotExist only if the bucket has
	// answered that there is no such object, and io.EOF only if the object is too short.
	ReadAt(name string, b []byte, at int64) error
	// List returns the size of each object in a folder, by its name in there.
	List(folder string) (map[string]int64, error)
	// Delete succeeds if the object is not there.
	Delete(name string) error
}

// An uploadKeeper is a Bucket in which a Put that is broken off leaves some of its contents behind.
type uploadKeeper interface {
	// DeleteUploads removes what has been written for those names in a folder that are unwanted, and no
	// object. A Put that is still running then fails.
	DeleteUploads(folder string, unwanted func(base string) bool) error
}

// An Archive is one node's way to the bucket.
type Archive struct {
	bucket, mirror Bucket
	run            func(work, done func())
	indexes        cache[*index]
	packs          cache[*pack.Pack]
	// computing is held to encode or check a pack, so that archiving never takes more than one core from appends.
	computing sync.Mutex
	// loading bounds the packs that are being read whole, and so the memory that is not yet in the cache.
	loading chan struct{}
	// lastSurvey spares each shard's collection a listing of all the others.
	lastSurvey atomic.Pointer[survey]
}

// New returns an Archive that keeps copies of indexes in mirror, which should be on this node's disk.
func New(bucket, mirror Bucket, run func(work, done func())) *Archive {
	const loadsAtOnce = 8
	return &Archive{
		bucket: bucket, mirror: mirror, run: run, loading: make(chan struct{}, loadsAtOnce),
		indexes: cache[*index]{limit: 128 << 20}, packs: cache[*pack.Pack]{limit: 512 << 20},
	}
}

// Go implements history.Archive.
func (a *Archive) Go(work, done func()) { a.run(work, done) }

// Cool frees the memory of all that has not been read since it was last called.
func (a *Archive) Cool() {
	a.indexes.cool()
	a.packs.cool()
}

// A kind is the end of an object's name.
type kind string

const (
	packKind     kind = ".pack"
	indexKind    kind = ".index"
	snapshotKind kind = ".snapshot"
)

func folderOf(of history.ArchivedShard) string {
	return fmt.Sprintf("%016x/%d/", of.Cluster, of.Shard)
}

// newObject describes one that this node uploads for the shard's next change.
func newObject(of history.ArchivedShard, span record.Range, digest uint64, size int) shardmap.Object {
	return shardmap.Object{Change: of.NextChange, Era: of.Eras.Present(), By: of.Node, Range: span, Digest: digest, Size: int64(size)}
}

func baseName(o shardmap.Object, k kind) string {
	return fmt.Sprintf("%020d-%d-%016x-%d-%x-%x-%d%s", o.Range.From, o.Range.To, o.Era, o.Change, o.By, o.Digest, o.Size, k)
}

func nameOf(of history.ArchivedShard, o shardmap.Object, k kind) string {
	return folderOf(of) + baseName(o, k)
}

func parseName(base string) (o shardmap.Object, k kind, ok bool) {
	numbers, suffix, _ := strings.Cut(base, ".")
	_, err := fmt.Sscanf(numbers, "%d-%d-%x-%d-%x-%x-%d", &o.Range.From, &o.Range.To, &o.Era, &o.Change, &o.By, &o.Digest, &o.Size)
	k = kind("." + suffix)
	return o, k, err == nil && (k == packKind || k == indexKind || k == snapshotKind) && base == baseName(o, k)
}

// An objectReader reads one object.
type objectReader struct {
	bucket Bucket
	name   string
}

func (r objectReader) ReadAt(b []byte, at int64) (int, error) {
	if err := r.bucket.ReadAt(r.name, b, at); err != nil {
		return 0, err
	}
	return len(b), nil
}

func download(from Bucket, name string, o shardmap.Object) ([]byte, error) {
	// A name in a listing is not to be trusted with more memory than any pack or index takes.
	const maxObjectBytes = 1 << 30
	if o.Size <= 0 || o.Size > maxObjectBytes {
		return nil, errOtherContents
	}
	contents := make([]byte, o.Size)
	return contents, from.ReadAt(name, contents, 0)
}

var errOtherContents = fmt.Errorf("%w: it doesn't have the contents that its name says", pack.ErrDamaged)

// isDamage tells what is wrong with an object from a failure to reach it.
func isDamage(err error) bool {
	_, blamed := errors.AsType[*history.ArchiveDamage](err)
	return blamed || errors.Is(err, pack.ErrDamaged) || errors.Is(err, fs.ErrNotExist) || err == io.EOF
}

// blame names the object of a volume that an error is about, if it is damage.
func blame(err error, of history.ArchivedShard, v shardmap.Volume, o shardmap.Object, k kind) error {
	if _, blamed := errors.AsType[*history.ArchiveDamage](err); blamed || !isDamage(err) {
		return err
	}
	return &history.ArchiveDamage{Name: nameOf(of, o, k), Volume: v, Object: o, InIndex: k == indexKind, Cause: err}
}
