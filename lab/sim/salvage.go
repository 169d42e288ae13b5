package sim

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/backup"
	"github.com/harborline/tideline/internal/place"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/salvage"
	"github.com/harborline/tideline/internal/server/archive"
)

// CheckSalvage checks rule A5 on a copy of the bucket, as it is and then with more and more lasting damage.
// A restore of any era has only committed events. It has all up to its end, and the state there, or refuses. The present era's goes as far as the archive.
// A shard that ends in no loss has every event that was ever committed.
func (c *Cluster) CheckSalvage() {
	if c.checker.Waived() || len(c.Bucket.Objects) == 0 {
		return
	}
	const harms = 3
	b, random := &Bucket{Objects: maps.Clone(c.Bucket.Objects), hasLostOne: c.Bucket.hasLostOne}, rand.New(rand.NewPCG(c.config.Seed, 0))
	var harmed []string
	for {
		for _, era := range c.newest.Eras.Line {
			if err := c.checkSalvage(b, era.ID); err != nil {
				c.Failf("A5: with the damaged objects %v, a restore of era %016x %v", harmed, era.ID, err)
			}
		}
		if len(harmed) == harms {
			return
		}
		harmed = append(harmed, b.Harm(random))
	}
}

// CheckFinishedArchive is CheckSalvage for a cluster that has lost nothing, and whose archive is finished. No restore may then tell of a loss.
func (c *Cluster) CheckFinishedArchive() {
	remains, err := salvage.FromArchive(archive.New(c.Bucket, nil, nil), c.newest.Cluster, len(c.newest.Shards), c.newest.Eras.Present())
	if err != nil {
		c.Failf("A6: a finished archive can't be listed: %v", err)
	}
	for part, err := range remains.Parts() {
		if page := part.GetPage(); err != nil || page.GetLostUntil() != 0 || page.GetLossUnaccepted() {
			c.Failf("A6: a restore of a finished archive has the loss %v: %v", page, errors.Join(err, errors.Join(remains.Lacks...)))
		}
	}
	c.CheckSalvage()
}

// Harm changes or loses an object for good, and returns its name, or "" if there is none.
func (b *Bucket) Harm(random *rand.Rand) string {
	names := slices.DeleteFunc(b.Names(""), func(name string) bool { return len(b.Objects[name]) == 0 })
	if len(names) == 0 {
		return ""
	}
	name := names[random.IntN(len(names))]
	contents := slices.Clone(b.Objects[name])
	contents[random.IntN(len(contents))] ^= 1
	// Only one goes missing, since nothing shows an upload all of whose objects are gone.
	if b.Objects[name] = contents; !b.hasLostOne && random.IntN(2) == 0 {
		delete(b.Objects, name)
		b.hasLostOne = true
	}
	return name
}

// GuardArchive is called before the promises are waived. What it returns checks, whatever has been recovered, accepted
// and claimed since, that some history's salvage has each event that is archived now, unless it has expired,
// or a client's trim or deletion of it has surely been committed.
func (c *Cluster) GuardArchive() (check func()) {
	archived := make([]map[record.Offset]record.Entry, len(c.newest.Shards))
	for id, s := range c.newest.Shards {
		archived[id] = map[record.Offset]record.Entry{}
		for _, e := range c.Log(record.ShardID(id)) {
			if e.Record.Kind() == record.Event && e.Offset < s.Archived().To && !c.checker.IsRemoved(record.ShardID(id), e.Offset) {
				archived[id][e.Offset] = e
			}
		}
	}
	return func() {
		found := make([]record.Ranges, len(archived))
		for _, era := range slices.Concat(c.newest.Eras.Line, c.newest.Eras.Copies) {
			remains, err := salvage.FromArchive(archive.New(c.Bucket, nil, nil), c.newest.Cluster, len(archived), era.ID)
			if err != nil {
				continue
			}
			for part := range remains.Parts() {
				shard := part.GetPage().GetShard()
				for _, e := range part.GetPage().GetEvents() {
					offset := record.Offset(e.Offset)
					if old, known := archived[shard][offset]; known && !bytes.Equal(e.Data, old.Record.Data()) {
						c.Failf("A5: a restore of era %016x has another event at offset %d of shard %d than was committed", era.ID, offset, shard)
					}
					found[shard] = found[shard].Add(record.Range{From: offset, To: offset + 1})
				}
			}
		}
		for id, s := range c.newest.Shards {
			for _, offset := range slices.Sorted(maps.Keys(archived[id])) {
				e := archived[id][offset]
				if !c.ArchiveHarmed && offset >= s.Floors().Of(e.Record.Name()) && !found[id].Has(offset) && !c.checker.IsSurelyRemoved(record.ShardID(id), e) {
					c.Failf("A5: no history's restore has offset %d of shard %d", offset, id)
				}
			}
		}
	}
}

func (c *Cluster) checkSalvage(b *Bucket, era shardmap.EraID) error {
	remains, err := salvage.FromArchive(archive.New(b, nil, nil), c.newest.Cluster, len(c.newest.Shards), era)
	if err != nil {
		return nil
	}
	refused, restored := false, make([]record.Ranges, len(c.newest.Shards))
	var state []string
	openEnded := make([]bool, len(c.newest.Shards))
	ends := make([]record.Offset, len(c.newest.Shards))
	for part, err := range remains.Parts() {
		page := part.GetPage()
		state, ends[page.GetShard()] = appendState(state, part), max(ends[page.GetShard()], record.Offset(page.GetEnd()))
		refused = refused || err != nil || page.GetLossUnaccepted()
		if page.GetOpenEnded() {
			openEnded[page.Shard] = true
		}
		log := c.Log(record.ShardID(page.GetShard()))
		for _, e := range page.GetEvents() {
			offset := record.Offset(e.Offset)
			if at := indexIn(log, offset); at >= len(log) || log[at].Offset != offset || !bytes.Equal(e.Data, log[at].Record.Data()) || offset < restored[page.Shard].End() {
				return fmt.Errorf("has another event at offset %d of shard %d than was committed, or has it out of order", offset, page.Shard)
			}
			restored[page.Shard] = restored[page.Shard].Add(record.Range{From: offset, To: offset + 1})
		}
	}
	if refused {
		return nil
	}
	for id, s := range c.newest.Shards {
		end := ends[id]
		if era == c.newest.Eras.Present() {
			end = max(end, s.Archived().To)
		}
		if !openEnded[id] {
			end = shardmap.NoEnd
		}
		for _, e := range c.Log(record.ShardID(id)) {
			if e.Record.Kind() == record.Event && e.Offset < end && e.Offset >= s.Horizon && !restored[id].Has(e.Offset) && !c.checker.IsRemoved(record.ShardID(id), e.Offset) {
				return fmt.Errorf("lacks offset %d of shard %d, and reports no loss", e.Offset, id)
			}
		}
	}
	if want := c.stateAt(ends); !slices.Equal(state, want) {
		return fmt.Errorf("has the state %q, and at the offsets %v the shards had %q", state, ends, want)
	}
	return nil
}

// appendState describes a part that is a value, a fence or an entry of another machine.
func appendState(state []string, part *api.BackupPart) []string {
	if saved := part.GetCursor(); saved != nil {
		return append(state, fmt.Sprint(saved.Name, saved.Value, saved.GetNext(), saved.Nexts))
	} else if part.GetFence() != nil || part.GetState() != nil || part.GetTimer() != nil {
		return append(state, part.String())
	}
	return state
}

// stateAt replays each shard's committed records up to an offset.
func (c *Cluster) stateAt(ends []record.Offset) (state []string) {
	for id, end := range ends {
		machines, _ := backup.DecodeMachines(record.ShardID(id), nil) // There is nothing to decode.
		applier := machines.Applier()
		for _, e := range c.Log(record.ShardID(id)) {
			if e.Offset < end {
				applier.Apply(e, c.newest.Shards[id])
			}
		}
		stay := func(place.Place, int, *api.BackupPart_SavedCursor) error { return nil }
		parts, _ := machines.Parts(client.Cluster{ID: c.newest.Cluster, Shards: len(ends)}, uint32(id), stay) // Only stay could fail.
		for _, part := range parts {
			state = appendState(state, part)
		}
	}
	return state
}
