package disk

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
)

// Packs lets repair copy whole files. A disk may move any records that it holds into packs,
// whenever it likes, and History answers the same before and after. No two disks need have the same packs.
type Packs interface {
	// PackWith describes a pack that holds a record, if there is one that can be copied.
	PackWith(shard record.ShardID, epoch record.Epoch, offset record.Offset) (Pack, bool)
	// ReadPack gives up to size bytes of a pack's file from a position, or nil if it can't. It doesn't check them.
	ReadPack(shard record.ShardID, id uint64, at, size int, done func(piece []byte))
	// AddPack checks that the pieces make a sound file with just the described stretches, syncs it,
	// and then holds its records. If they don't, or there is no room, it adds nothing. Several may be under way.
	AddPack(shard record.ShardID, described Pack, pieces [][]byte, done func(added bool))
	// PackedBytes returns the size of a shard's packs.
	PackedBytes(shard record.ShardID) uint64
	// GiveWay asks the disk to put off packing for a time, so that a failover has the cores and the device.
	GiveWay(time.Duration)
}

// A Pack is a file with whole writes of one shard. Like the log, it may have records that were never committed.
type Pack struct {
	// ID means something only to the disk that has the pack.
	ID   uint64
	Size int
	// Stretches has its records, in order.
	Stretches []record.Stretch
	// Age is how long ago, at least, they were all first written.
	Age time.Duration
}
