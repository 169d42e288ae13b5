// Package finish models `archive finish` and `archive resume`: shardmap/finish.go, history/finish.go and salvage/archive.go.
// A restore from the archive may end a shard in no loss only if the archive has every write that the shard has acknowledged.
// The one exception is an open bug: disks that were copied before the finish have been started, and have uploaded no snapshot.
//
// The model has one shard and two members, and takes these for granted:
//   - The epoch store is correct, and a failover, cold start or recovery keeps every acknowledged write or records a loss.
//   - What the map calls archived is in the bucket.
//   - A restore takes the newest era of which any shard has a snapshot. An operator who names an older one gives up the rest.
//   - An operator's order may come at any time, so a late one adds nothing.
package finish

import (
	"errors"
	"math/bits"

	"github.com/harborline/tideline/lab/model"
)

const (
	nodes   = 2
	maxEras = 3
)

// A set has writes, nodes or finishes.
type set uint8

func only(i uint8) set         { return 1 << i }
func (s set) has(i uint8) bool { return s&only(i) != 0 }
func (s set) size() uint8      { return uint8(bits.OnesCount8(uint8(s))) }

const everyNode set = 1<<nodes - 1

type phase uint8

const (
	writing phase = iota
	stopping
	stopped
	resuming
)

// A shardMap is one version of the map.
type shardMap struct {
	// finish counts the stops, so two histories may use one number.
	finish     uint8
	phase      phase
	savedBy    set
	ended      bool
	end        uint8
	archived   set
	epoch, era uint8
}

// A node acts on the map that it knows, and has the saved one after a restart.
type node struct{ known, saved shardMap }

type shard struct {
	// The epoch is ahead of the map's after a handover.
	writer, epoch          uint8
	numbered, acknowledged set
}

type snapshot struct {
	exists      bool
	era, marker uint8
	archived    set
}

type bucket struct {
	// snapshots has the last to arrive of each era. newestEra is the last of which any shard has one.
	snapshots [maxEras]snapshot
	newestEra uint8
	// voided has the finishes whose markers each node has voided.
	voided [nodes]set
}

// disks is a copy of those of all the nodes.
type disks struct {
	exist        bool
	m            shardMap
	acknowledged set
}

type state struct {
	m      shardMap
	nodes  [nodes]node
	shard  shard
	bucket bucket
	// A report and an upload may be on their way for any time.
	lateReport report
	lateUpload snapshot
	copied     disks
	// copyEra is the era in which the copy was started, or 0.
	copyEra uint8
	// These count what has happened, up to the bounds.
	writes, faults, delays uint8
}

type config struct {
	writes, finishes, faults, delays uint8
	// kinds has the faults that may happen.
	kinds fault
	// stray gives the last node a directory of its own to void markers in.
	stray bool
	// noException holds a copy's writes to the rule too.
	noException bool
	flaw        flaw
}

func (c config) explore() model.Result {
	return model.Model[state]{Next: c.next, Invariant: c.checkRestore, Canonical: c.withoutUnread}.Explore()
}

// withoutUnread clears what no later step reads, so that states which differ only in that are merged.
func (c config) withoutUnread(s state) state {
	for n := range s.nodes {
		node := &s.nodes[n]
		node.known.epoch = 0
		node.saved.epoch = 0
		if s.faults == c.faults {
			node.known.savedBy = 0
			node.saved = shardMap{finish: node.saved.finish}
		}
	}
	return s
}

func (c config) next(s state, steps *model.Steps[state]) {
	c.write(s, steps)
	c.order(s, steps)
	for n := range uint8(nodes) {
		follow(s, n, steps)
		c.report(s, n, steps)
		c.upload(s, n, steps)
		c.void(s, n, steps)
	}
	c.deliver(s, steps)
	c.fail(s, steps)
}

// checkRestore restores from the bucket as it is.
func (c config) checkRestore(s state) error {
	b := s.bucket
	era := b.newestEra
	for era > 0 && !b.snapshots[era].exists {
		era--
	}
	last := b.snapshots[era]
	isVoid := (b.voided[0] | b.voided[1]).has(last.marker)
	isOfAnEarlierEra := era != b.newestEra && c.flaw != markersOutliveTheirEra
	switch {
	case last.marker == 0 || isVoid || isOfAnEarlierEra:
		return nil // The shard ends in a loss.
	case s.copyEra > b.newestEra && !c.noException:
		return nil
	case s.shard.acknowledged&^last.archived != 0:
		return errors.New("a restore would lack an acknowledged write, and record no loss")
	}
	return nil
}

func (c config) write(s state, steps *model.Steps[state]) {
	writer := s.shard.writer
	if t := s; s.writes < c.writes && s.nodes[writer].known.phase == writing {
		t.shard.numbered |= only(s.writes)
		t.writes++
		steps.Add(t, "node %d numbers write %d", writer, s.writes)
	}
	s.shard.acknowledged = s.shard.numbered
	steps.Add(s, "node %d acknowledges what it has numbered", writer)
}

// follow brings a node's map and its disk up to date.
func follow(s state, n uint8, steps *model.Steps[state]) {
	t := s
	t.nodes[n].known = s.m
	steps.Add(t, "node %d learns the map", n)
	s.nodes[n].saved = s.nodes[n].known
	steps.Add(s, "node %d saves its map", n)
}
