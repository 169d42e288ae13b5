package memdisk

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A Queue is a line of operations that finish in order. Queues don't wait for each other.
type Queue int

const (
	Log   Queue = iota // Sync.
	Reads              // Read and LoadCheckpoint.
	Small              // SaveCheckpoint and SaveCluster.
	Raft               // SaveRaft.
	Queues
)

// A Driver connects a Disk to the simulated world.
type Driver interface {
	// Perform calls work when the operation's time has come, and then done in a
	// turn of the node. It keeps each queue in order, and calls neither after a crash.
	Perform(q Queue, work, done func())
	// Queued and Synced are told of each run as it gets that far.
	Queued(record.Run)
	Synced(record.Run)
}

// A Disk implements disk.Disk on an Image, for one boot.
type Disk struct {
	// Full is what Usage reports.
	Full bool
	// MaxBytes is the limit on retained bytes, or 0.
	MaxBytes uint64

	image   *Image
	driver  Driver
	drew    bool // This boot drew the identity.
	raftLog [][]byte

	unsynced []record.Run
	synced   int     // How many runs have left unsynced.
	saves    []*save // Under way: a crash may or may not complete each.
}

type save struct{ apply func() }

var _ disk.Disk = (*Disk)(nil)

// Open starts a boot on image. An image without an identity draws one from random.
func Open(image *Image, driver Driver, random *rand.Rand) *Disk {
	d := &Disk{image: image, driver: driver, raftLog: slices.Clone(image.raft)}
	if image.identity.Node == 0 {
		image.identity.Node, d.drew = random.Uint64()|1, true
	}
	return d
}

// Tear ends the boot with writes half done: a prefix of the unsynced runs and some
// of the saves under way reach the image. A Disk that is just dropped keeps none.
func (d *Disk) Tear(random *rand.Rand) {
	d.syncThrough(d.synced + random.IntN(len(d.unsynced)+1))
	for _, s := range d.saves {
		if random.IntN(2) == 0 {
			s.apply()
		}
	}
}

func (d *Disk) Identity() disk.Identity {
	identity := d.image.identity
	identity.New = d.drew
	return identity
}

func (d *Disk) SaveCluster(cluster uint64, done func()) {
	d.save(Small, func() { d.image.identity.Cluster = cluster }, done)
}

func (d *Disk) Append(run record.Run) {
	d.unsynced = append(d.unsynced, run)
	d.driver.Queued(run)
}

func (d *Disk) Sync(done func()) {
	queued := d.synced + len(d.unsynced)
	d.driver.Perform(Log, func() { d.syncThrough(queued) }, done)
}

func (d *Disk) Backfill(run record.Run, _ time.Duration, done func()) {
	d.Append(run)
	d.Sync(done)
}

func (d *Disk) Age(record.ShardID, record.Epoch, record.Offset) time.Duration { return 0 }

func (d *Disk) syncThrough(count int) {
	for ; d.synced < count; d.synced++ {
		run := d.unsynced[0]
		d.unsynced = d.unsynced[1:]
		d.image.store(run)
		d.driver.Synced(run)
	}
}

func (d *Disk) Held(shard record.ShardID, epoch record.Epoch) record.Ranges {
	return slices.Clone(d.image.find(shard, epoch).held)
}

func (d *Disk) Read(q record.Query, done func(record.Page)) {
	var page record.Page
	d.driver.Perform(Reads, func() { page = d.image.read(q) }, func() { done(page) })
}

// Drop deletes all that it may, at once.
func (d *Disk) Drop(floors []disk.Floor) {
	for _, e := range d.image.epochs {
		if int(e.shard) < len(floors) {
			e.remove(func(run storedRun) bool { return floors[e.shard].Above(e.epoch, run.End()) })
		}
	}
}

func (d *Disk) SaveCheckpoint(shard record.ShardID, next record.Offset, data []byte, done func()) {
	d.save(Small, func() { d.image.saveCheckpoint(shard, checkpoint{next: next, data: data}) }, done)
}

func (d *Disk) LoadCheckpoint(shard record.ShardID, done func(data []byte)) {
	var data []byte
	d.driver.Perform(Reads, func() {
		if d.image.checkpoints[shard].damaged {
			delete(d.image.checkpoints, shard)
		}
		data = d.image.checkpoints[shard].data
	}, func() { done(data) })
}

func (d *Disk) Checkpointed(shard record.ShardID) record.Offset {
	return d.image.checkpoints[shard].next
}

func (d *Disk) RaftLog() [][]byte { return d.raftLog }

func (d *Disk) SaveRaft(item []byte, replace bool, done func()) {
	d.save(Raft, func() {
		if replace {
			d.image.raft = nil
		}
		d.image.raft = append(d.image.raft, item)
	}, done)
}

// Usage counts the newest epochs first, so that the excess is in the oldest.
func (d *Disk) Usage() disk.Usage {
	usage := disk.Usage{Full: d.Full, Low: d.Full}
	for _, e := range slices.Backward(d.image.epochs) {
		for _, run := range slices.Backward(e.runs) {
			for _, r := range run.Records {
				usage.Bytes += uint64(len(r))
			}
			if d.MaxBytes == 0 || usage.Bytes <= d.MaxBytes {
				continue
			}
			if usage.Excess == nil {
				usage.Excess = map[record.ShardID]record.Offset{}
			}
			usage.Excess[e.shard] = max(usage.Excess[e.shard], run.End())
		}
	}
	return usage
}

func (d *Disk) save(q Queue, apply, done func()) {
	s := &save{apply}
	d.saves = append(d.saves, s)
	d.driver.Perform(q, func() {
		apply()
		d.saves = slices.DeleteFunc(d.saves, func(other *save) bool { return other == s })
	}, done)
}
