package memdisk

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A Queue is a line of operations that finish in order. Queues don't wait for each other.
type Queue int

const (
	Log       Queue = iota // Sync.
	Reads                  // Read and LoadCheckpoint.
	Small                  // SaveCheckpoint, SaveCluster and ClearDamage.
	Raft                   // SaveRaft.
	Backfills              // Backfill.
	Queues
)

// A Driver connects a Disk to the simulated world.
type Driver interface {
	// Perform calls work when the operation's time has come, and then done in a
	// turn of the node. It keeps each queue in order, and calls neither after a crash.
	// If work returns false it found no room, and is called again later.
	Perform(q Queue, work func() bool, done func())
	// Now is the true time, which stands in for the dates of real files.
	Now() time.Duration
	// Queued, Synced and Dropped are told of each run as it gets that far.
	Queued(record.Run)
	Synced(run record.Run, backfilled bool)
	Dropped(record.Run)
	// Searched is told of each read that has a filter.
	Searched()
	// SkimsSlowly makes each skim stop after one stretch.
	SkimsSlowly() bool
}

// A Disk implements disk.Disk on an Image, for one boot.
type Disk struct {
	image    *Image
	volume   *Volume
	driver   Driver
	drew     bool // This boot drew the identity.
	raftLog  [][]byte
	refilled []byte
	// marks counts the calls of MarkDamaged that the image has yet to get.
	marks int

	unsynced    []record.Run
	syncIsEmpty bool
	synced      int     // How many runs have left unsynced.
	saves       []*save // Under way: a crash may or may not complete each.

	kept     []bool        // What Keep was last given.
	usage    disk.Usage    // As last reported.
	measured time.Duration // When usage.Excess was worked out.

	wasNearLimit bool
	scrubPeriod  time.Duration
}

type save struct {
	size  uint64
	apply func()
}

var _ disk.Disk = (*Disk)(nil)

// Open starts a boot on image. An image without an identity draws one from random.
func Open(image *Image, volume *Volume, driver Driver, random *rand.Rand) *Disk {
	d := &Disk{image: image, volume: volume, driver: driver, raftLog: slices.Clone(image.raft), refilled: image.refilled}
	if image.identity.Node == 0 {
		image.identity.Node, d.drew = random.Uint64()|1, true
		image.serial = cmp.Or(image.serial, image.identity.Node)
	}
	d.openNote()
	return d
}

// Tear ends the boot with writes half done: a prefix of the unsynced runs and some
// of the saves under way reach the image. A Disk that is just dropped keeps none.
func (d *Disk) Tear(random *rand.Rand) {
	d.syncThrough(d.synced + random.IntN(len(d.unsynced)+1))
	for _, s := range d.saves {
		if random.IntN(2) == 0 && d.hasRoom(s.size) {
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
	d.save(Small, 0, func() { d.image.identity.Cluster = cluster }, done)
}

func (d *Disk) Append(run record.Run) {
	run.Records = slices.Clone(run.Records)
	d.unsynced = append(d.unsynced, run)
	d.driver.Queued(run)
}

func (d *Disk) Sync(done func()) {
	d.syncIsEmpty = len(d.unsynced) == 0
	d.TestSync(done)
	d.syncIsEmpty = false
}

func (d *Disk) TestSync(done func()) {
	queued := d.synced + len(d.unsynced)
	d.driver.Perform(Log, func() bool { return d.syncThrough(queued) }, done)
}

// SyncIsEmpty tells a Driver, during Perform, that the operation is a Sync with nothing
// to write. A real one doesn't reach the device, however slow that is.
func (d *Disk) SyncIsEmpty() bool { return d.syncIsEmpty }

// syncThrough syncs runs until count have been, and reports whether they all had room.
func (d *Disk) syncThrough(count int) bool {
	for ; d.synced < count; d.synced++ {
		run := d.unsynced[0]
		if !d.hasRoom(sizeOf(run)) {
			return false
		}
		d.unsynced = d.unsynced[1:]
		d.image.store(run, d.Clock())
		d.driver.Synced(run, false)
	}
	return true
}

func (d *Disk) Backfill(run record.Run, age time.Duration, done func()) {
	written := d.Clock() - age
	d.driver.Queued(run)
	d.save(Backfills, sizeOf(run), func() {
		d.image.store(run, written)
		d.driver.Synced(run, true)
	}, done)
}

func (d *Disk) Age(shard record.ShardID, epoch record.Epoch, offset record.Offset) time.Duration {
	for _, run := range d.image.find(shard, epoch).runs {
		if run.First <= offset && offset < run.End() {
			return d.Clock() - run.written
		}
	}
	return 0
}

func (d *Disk) Clock() time.Duration { return d.driver.Now() + d.image.ClockAhead }

func (d *Disk) AdvanceClock(to time.Duration) { d.image.ClockAhead += max(to-d.Clock(), 0) }

func (d *Disk) Held(shard record.ShardID, epoch record.Epoch) record.Ranges {
	return slices.Clone(d.image.find(shard, epoch).held)
}

func (d *Disk) HeldFrom(shard record.ShardID, from record.Epoch) (held []record.Stretch) {
	byEpoch := d.image.HeldOfShard(shard)
	for _, epoch := range slices.Sorted(maps.Keys(byEpoch)) {
		for _, r := range byEpoch[epoch] {
			if epoch >= from {
				held = append(held, record.Stretch{Epoch: epoch, Range: r})
			}
		}
	}
	return held
}

func (d *Disk) Read(q record.Query, done func(record.Page)) {
	if q.Filter.Class != record.All {
		d.driver.Searched()
	}
	var page record.Page
	d.driver.Perform(Reads, func() bool {
		page = d.read(q)
		return true
	}, func() { done(page) })
}

func (d *Disk) Skim(q record.Query, stretches []record.Stretch, done func(passed int)) {
	if d.driver.Searched(); d.driver.SkimsSlowly() {
		stretches = stretches[:min(len(stretches), 1)]
	}
	passed := 0
	d.driver.Perform(Reads, func() bool {
		for ; passed < len(stretches); passed++ {
			q = q.In(stretches[passed])
			if page := d.read(q); !page.RulesOut(q) {
				break
			}
		}
		return true
	}, func() { done(passed) })
}

// Drop deletes all that it may at once, or nothing.
func (d *Disk) Drop(floors []disk.Floor) {
	if d.volume.PutsOffDrops {
		return
	}
	for _, run := range d.image.drop(floors) {
		d.driver.Dropped(run)
	}
}

func (d *Disk) SaveCheckpoint(shard record.ShardID, next record.Offset, data []byte, done func()) {
	d.save(Small, uint64(len(data)), func() { d.image.saveCheckpoint(shard, checkpoint{next: next, data: data}) }, done)
}

func (d *Disk) RetireCheckpoint(shard record.ShardID, done func()) {
	d.save(Small, 0, func() {
		d.image.saveCheckpoint(shard, checkpoint{})
		d.image.Retired++
	}, done)
}

func (d *Disk) DeleteCheckpoint(shard record.ShardID, done func()) {
	d.save(Small, 0, func() { d.image.saveCheckpoint(shard, checkpoint{}) }, done)
}

func (d *Disk) LoadCheckpoint(shard record.ShardID, done func(data []byte)) {
	var data []byte
	d.driver.Perform(Reads, func() bool {
		if d.image.checkpoints[shard].damaged {
			d.image.saveCheckpoint(shard, checkpoint{})
			d.image.damageFound++
		}
		data = d.image.checkpoints[shard].data
		return true
	}, func() { done(data) })
}

func (d *Disk) Checkpointed(shard record.ShardID) record.Offset {
	return d.image.checkpoints[shard].next
}

func (d *Disk) SetsAside() int { return len(d.image.asides) }

func (d *Disk) LoadSetAside(set int, shard record.ShardID, done func(data []byte)) {
	c := d.image.asides[set][shard]
	if c.damaged {
		c.data = nil
	}
	d.driver.Perform(Reads, func() bool { return true }, func() { done(c.data) })
}

func (d *Disk) RaftLog() [][]byte { return d.raftLog }

func (d *Disk) SaveRaft(item []byte, replace bool, done func()) {
	d.save(Raft, uint64(len(item)), func() {
		d.syncMarks()
		if replace {
			d.image.keepRaft(0)
		}
		d.image.raft = append(d.image.raft, item)
		d.image.raftBytes += uint64(len(item))
	}, done)
}

func (d *Disk) Damage() uint64 {
	if found := d.image.damageFound + d.marks; found > d.image.damageCleared {
		return uint64(found)
	}
	return 0
}

// ScrubEvery implements disk.Disk. A script scrubs when it chooses, with Image.Scrub.
func (d *Disk) ScrubEvery(period time.Duration) { d.scrubPeriod = period }

// Checks implements disk.Disk.
func (d *Disk) Checks() disk.Checks {
	return disk.Checks{Doubted: d.volume.Doubted, Oldest: d.volume.UncheckedFor, Period: d.scrubPeriod}
}

func (d *Disk) LostRecords() bool { return d.image.lostRecords }

// MarkDamaged puts off the sync for as long as it may.
func (d *Disk) MarkDamaged() {
	d.marks++
	d.image.LoseNote()
}

func (d *Disk) syncMarks() { d.image.damageFound, d.marks = d.image.damageFound+d.marks, 0 }

func (d *Disk) ClearDamage(finding uint64, done func()) {
	d.save(Small, 0, func() {
		if d.Damage() == finding {
			d.syncMarks()
			d.image.damageCleared, d.image.lostRecords = d.image.damageFound, false
		}
	}, done)
}

// save starts a write that needs size bytes of room. One that replaces a file needs
// them while the old file is still there.
func (d *Disk) save(q Queue, size uint64, apply, done func()) {
	s := &save{size, apply}
	d.saves = append(d.saves, s)
	d.driver.Perform(q, func() bool {
		if !d.hasRoom(size) {
			return false
		}
		apply()
		d.saves = slices.DeleteFunc(d.saves, func(other *save) bool { return other == s })
		return true
	}, done)
}

func (d *Disk) read(q record.Query) record.Page {
	if d.volume.Unavailable {
		return record.Page{Next: q.Start()}
	}
	return d.image.read(q)
}
