package backup

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/operation"
	"github.com/harborline/tideline/internal/protocol/record"
)

// Contents sums up a backup, or as much of it as has been read.
type Contents struct {
	Cluster uint64
	Began   time.Time
	Shards  uint32
	// Events counts the events, and Bytes their payloads.
	Events, Bytes uint64
	Cursors       []*api.BackupPart_SavedCursor
	Fences        []client.KeptFence
	Namespaces    []*api.Namespace
	// States has the entries of the other state machines, in the order in which those are restored.
	States []*api.BackupPart_State
	// Timers has an entry for each that was pending.
	Timers []*api.BackupPart_State
	// Losses counts the stretches of which the cluster itself had no copy left,
	// and Unaccepted those of them that no operator had given up.
	Losses, Unaccepted int
	// OpenEnded counts the shards that end in one more loss, since they come from an archive that was not finished.
	OpenEnded int
	// Overtaken counts the shards whose oldest events retention removed while they were being copied.
	Overtaken int
	// Unsure counts the events that may never have been acknowledged. See client.Event.
	Unsure uint64
	// Apart says that the shards are of different moments.
	Apart bool
	// Unconfirmed says that the cluster may have had a longer retention or a larger quota than Namespaces.
	Unconfirmed bool
	// InDoubt says that its state may have gone back in a loss.
	InDoubt bool
	// UnsureState names the values, fences and groups whose last change may never have been committed.
	UnsureState []string
	// HalfRestored says that the cluster's own restore had not ended.
	HalfRestored bool
	// Spared names the streams that keep events which an unsure trim or deletion would have removed.
	Spared []string

	// lead is how far the cluster's offsets had been ahead of the clock.
	lead uint64
	// lastOffset is the highest that any shard is known to have reached.
	lastOffset   uint64
	largestEvent int
	shards       []shardContents
	// floors has where the events to restore begin, for the streams that were trimmed while they were copied.
	floors map[string]uint64
	// prefixes has each group's, and thinnedUnder where the removed events under those end.
	prefixes     map[string]string
	thinnedUnder map[prefixInShard]uint64
	// removed and risen have the pages' Removed: the streams, and the namespaces.
	removed Removed
	risen   map[prefixInShard]uint64
	ended   bool
}

type shardContents struct {
	// horizon is where the events to restore begin.
	horizon uint64
	// floors, unless it is nil, has where those of each namespace begin.
	floors record.Floors
	// From keptFrom on no record is lost, and from thinnedBelow on none is removed.
	keptFrom, thinnedBelow uint64
	// losses has where each ends.
	losses []uint64
	// leftOutBelow is above the unsure trims and deletions, and unsureBelow above the unsure events.
	leftOutBelow, unsureBelow uint64
	// begun is set once a page has given the horizon, and overtaken if that has risen since.
	begun, overtaken bool
}

// add counts the next part, and checks that it can come next.
func (c *Contents) add(part *api.BackupPart) error {
	header, cursor, page, end := part.GetHeader(), part.GetCursor(), part.GetPage(), part.GetEnd()
	switch begun := c.shards != nil; {
	case c.ended:
		return fmt.Errorf("%w: it goes on after its end", ErrDamaged)
	case header != nil && !begun && header.Shards > 0 && header.Shards <= api.MaxShards: // A damaged one must not take all memory.
		c.Cluster, c.Shards, c.Began = header.Cluster, header.Shards, time.UnixMilli(header.UnixMs)
		c.shards, c.Namespaces = make([]shardContents, header.Shards), header.Namespaces
		c.floors, c.prefixes, c.thinnedUnder = map[string]uint64{}, map[string]string{}, map[prefixInShard]uint64{}
		c.removed, c.risen = Removed{}, map[prefixInShard]uint64{}
	case cursor != nil && cursor.Shard < c.Shards && (cursor.Nexts == nil || len(cursor.Nexts) == int(c.Shards)):
		c.Cursors = append(c.Cursors, cursor)
	case part.GetState() != nil && c.hasShardsOf(part.GetState()):
		c.States = append(c.States, part.GetState())
		if prefix, ok := prefixOf(part.GetState()); ok {
			c.prefixes[part.GetState().Name] = prefix
		}
	case part.GetTimer() != nil && begun:
		return c.addTimer(part.GetTimer())
	case part.GetFence() != nil && begun:
		c.Fences = append(c.Fences, client.KeptFenceOf(part.GetFence()))
	case page != nil && page.Shard < c.Shards && areNamespaces(page.NamespaceFloors):
		c.addPage(page)
	case end != nil && begun && end.Events == c.Events:
		c.ended, c.Apart, c.Unconfirmed, c.Namespaces = true, end.Apart, end.Unconfirmed, slices.Concat(c.Namespaces, end.Namespaces)
		c.lead = end.OffsetLead
		c.InDoubt, c.UnsureState, c.HalfRestored = end.StateInDoubt, end.UnsureState, end.HalfRestored
		order := operation.BackedUp()
		slices.SortStableFunc(c.States, func(a, b *api.BackupPart_State) int {
			return slices.Index(order, a.Machine) - slices.Index(order, b.Machine)
		})
	default:
		return fmt.Errorf("%w: its parts don't fit together", ErrDamaged)
	}
	return nil
}

func (c *Contents) hasShardsOf(s *api.BackupPart_State) bool {
	return s.Shard < c.Shards && !slices.ContainsFunc(s.Places, func(p *api.BackupPart_Place) bool { return p.Shard >= c.Shards })
}

// areNamespaces reports whether some floors, if there are any, are the default namespace's and then others' in order.
func areNamespaces(floors []*api.BackupPart_Floor) bool {
	for i, f := range floors {
		if !f.IsPrefix || i == 0 && f.Name != "" || i > 0 && f.Name <= floors[i-1].Name {
			return false
		}
	}
	return true
}

// isVoid reports whether an event was removed after it was copied.
func (c *Contents) isVoid(shard uint32, e *api.Event) bool {
	s := &c.shards[shard]
	return e.Offset < max(s.horizon, c.floors[e.Stream]) || s.floors != nil && record.Offset(e.Offset) < s.floors.Of([]byte(e.Stream))
}

func (c *Contents) addPage(page *api.BackupPart_Page) {
	shard := &c.shards[page.Shard]
	if shard.begun && !shard.overtaken && (page.Horizon > shard.horizon || page.Overtaken) {
		shard.overtaken = true
		c.Overtaken++
	}
	shard.horizon, shard.begun = page.Horizon, shard.begun || page.LostUntil == 0
	shard.keptFrom, shard.thinnedBelow = max(shard.keptFrom, page.Horizon, page.LostUntil), max(shard.thinnedBelow, page.ThinnedBelow)
	if page.NamespaceFloors != nil {
		shard.floors, _ = splitFloors(page.NamespaceFloors)
	}
	for _, f := range page.Floors {
		if under := (prefixInShard{f.Name, page.Shard}); f.IsPrefix {
			c.thinnedUnder[under] = max(c.thinnedUnder[under], f.Offset)
		} else {
			c.floors[f.Name] = max(c.floors[f.Name], f.Offset)
		}
	}
	for _, f := range page.Removed {
		if f.IsPrefix {
			c.risen[prefixInShard{f.Name, page.Shard}] = f.Offset
		} else {
			c.removed.Add(f)
		}
	}
	for _, f := range page.LeftOut {
		c.Spared, shard.leftOutBelow = append(c.Spared, f.Name), max(shard.leftOutBelow, f.Offset)
	}
	c.lastOffset = max(c.lastOffset, shard.keptFrom, page.End)
	if page.LostUntil != 0 {
		shard.losses = append(shard.losses, page.LostUntil)
		if page.OpenEnded {
			c.OpenEnded++
		} else {
			c.Losses++
		}
	}
	if page.LossUnaccepted && !page.Overtaken {
		if c.Unaccepted++; page.LostUntil == 0 { // It lacks only heads.
			c.Losses++
		}
	}
	for _, e := range page.Events {
		c.Events++
		if e.Unsure {
			c.Unsure, shard.unsureBelow = c.Unsure+1, e.Offset+1
		}
		c.Bytes += uint64(len(e.Data))
		c.lastOffset = max(c.lastOffset, e.Offset)
		c.largestEvent = max(c.largestEvent, len(e.Data))
	}
}
