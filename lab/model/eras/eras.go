// Package eras models a cluster and a copy of its disks that share an archive: shardmap/eras.go and archive/collect.go.
// Neither may delete or overwrite an object that the other names. The one exception is a cluster that has
// run on since its disks were copied, or has claimed the archive, while that has no object of the other's: nothing tells it of the other.
//
// The model takes these for granted:
//   - Boots and eras are drawn at random, and never repeat. A copy has the disks, but not the processes' memory.
//   - A job goes by its cluster's newest map. An older one calls fewer objects garbage, which the simulator checks.
//   - A listing and the deletions that follow it come at one moment.
//   - A cluster can tell what the other has uploaded since they parted. The simulator checks how it does.
package eras

import (
	"errors"
	"slices"

	"github.com/harborline/tideline/lab/model"
)

const (
	original, duplicate = 0, 1
	nodes               = 2
	maxObjects          = 3
)

var names = [...]string{"the original", "the copy"}

// A set has eras, nodes or positions in the bucket.
type set uint8

func only(i uint8) set         { return 1 << i }
func (s set) has(i uint8) bool { return s&only(i) != 0 }

type object struct {
	era, change uint8
	exists      bool
	// foreign has the cluster that didn't upload it, once there are two.
	foreign set
}

type cluster struct {
	exists bool
	// These are in the map. known has the eras of its line and of the copies that it has found.
	era, nextChange, shared uint8
	known, named            set
	held                    bool
	// keepers has the nodes whose present boots the map has admitted to the era.
	keepers set
	// unaware is set while the cluster is in the era in which it was copied or has claimed the archive, and has found no copy since.
	unaware bool
}

type state struct {
	clusters      [2]cluster
	bucket        [maxObjects]object
	uploads, eras uint8
	restarts      uint8
	harmed        bool
}

type config struct {
	restarts, eras uint8
	flaw           flaw
}

func (c config) explore() model.Result {
	initial := state{eras: 1, restarts: c.restarts}
	initial.clusters[original] = cluster{exists: true, known: only(0), keepers: 1<<nodes - 1}
	return model.Model[state]{Initial: initial, Next: c.next, Invariant: func(s state) error {
		if s.harmed {
			return errors.New("an object that a cluster names has been deleted or overwritten")
		}
		return nil
	}}.Explore()
}

func (c config) next(s state, steps *model.Steps[state]) {
	if t := s; !s.clusters[duplicate].exists {
		t.clusters[duplicate] = s.clusters[original]
		t.clusters[original].unaware, t.clusters[duplicate].unaware = true, false
		if c.flaw != keepersOnDisk {
			t.clusters[duplicate].keepers = 0
		}
		steps.Add(t, "the disks are copied")
	}
	for i, is := range s.clusters {
		if !is.exists {
			continue
		}
		c.changeKeepers(s, i, steps)
		if is.keepers != 0 {
			c.upload(s, i, steps)
			c.collect(s, i, steps)
		}
		for o := range s.uploads {
			if t := s; is.named.has(o) {
				t.clusters[i].named &^= only(o)
				steps.Add(t, "%s trims or expires object %d", names[i], o)
			}
		}
		if t := s; is.held && is.keepers != 0 {
			t.clusters[i].held, t.clusters[i].unaware = false, true
			steps.Add(t, "an operator claims the archive for %s", names[i])
		}
		if !is.held && is.keepers != 0 && s.clusters[1-i].exists {
			steps.Add(s.leaving(i), "an operator destroys %s, and discards its objects", names[1-i])
		}
	}
}

// leaving returns the state in which only one cluster is left.
func (s state) leaving(i int) state {
	s.clusters[original], s.clusters[duplicate] = s.clusters[i], cluster{}
	for at, o := range s.bucket {
		if s.bucket[at].foreign = 0; o.foreign.has(uint8(i)) {
			s.bucket[at] = object{}
		}
	}
	return s
}

func (c config) changeKeepers(s state, i int, steps *model.Steps[state]) {
	keepers := s.clusters[i].keepers
	for n := range uint8(nodes) {
		t := s
		switch m := &t.clusters[i]; {
		case keepers.has(n) && s.restarts > 0:
			m.keepers, t.restarts = keepers&^only(n), s.restarts-1
			steps.Add(t, "node %d of %s restarts", n, names[i])
		case !keepers.has(n) && keepers != 0:
			m.keepers |= only(n)
			steps.Add(t, "%s admits node %d", names[i], n)
		}
	}
	// A node may give up waiting to be admitted at any time, and a recovery ends an era whoever keeps it.
	if m := &s.clusters[i]; s.eras < c.eras {
		m.era, m.known, m.keepers, m.unaware = s.eras, m.known|only(s.eras), only(0), false
		if s.eras++; c.flaw != inheritsNoHold {
			m.held, m.shared = true, m.nextChange
		}
		steps.Add(s, "%s begins era %d", names[i], m.era)
	}
}

func (c config) upload(s state, i int, steps *model.Steps[state]) {
	if s.uploads == maxObjects {
		return
	}
	m := &s.clusters[i]
	added := object{m.era, m.nextChange, true, 0}
	if s.clusters[1-i].exists {
		added.foreign = only(uint8(1 - i))
	}
	for o, old := range s.bucket {
		sameName := old.exists && old.change == added.change && (old.era == added.era || c.flaw == namesLackTheEra)
		s.harmed = s.harmed || sameName && s.clusters[1-i].named.has(uint8(o))
	}
	s.bucket[s.uploads], m.named = added, m.named|only(s.uploads)
	s.uploads, m.nextChange = s.uploads+1, m.nextChange+1
	steps.Add(s, "%s uploads object %d", names[i], s.uploads-1)
}

func (c config) collect(s state, i int, steps *model.Steps[state]) {
	m, other := &s.clusters[i], s.clusters[1-i]
	for _, o := range s.bucket {
		if o.exists && !m.known.has(o.era) && c.flaw != strangersAreGarbage {
			if m.known, m.unaware = m.known|only(o.era), false; c.flaw != findingHoldsNothing {
				m.held, m.shared = true, m.nextChange
			}
			steps.Add(s, "%s finds era %d", names[i], o.era)
			return
		}
	}
	seesOther := slices.ContainsFunc(s.bucket[:], func(o object) bool { return o.foreign.has(uint8(i)) })
	for at := range s.uploads {
		o := &s.bucket[at]
		ours := o.era == m.era || c.flaw == holdsOnlyByNumber
		held := m.held || seesOther && c.flaw != aClaimCoversOthers && (c.flaw != othersHoldOnlyTheirOwn || o.foreign != 0)
		if o.exists && !m.named.has(at) && (!held || ours && o.change >= m.shared) {
			s.harmed = s.harmed || other.named.has(at) && (seesOther || !m.unaware)
			*o = object{}
		}
	}
	steps.Add(s, "%s deletes its garbage", names[i])
}
