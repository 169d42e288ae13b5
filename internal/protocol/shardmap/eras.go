package shardmap

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

// A copy of a cluster's disks has its id, and so shares its archive. Nothing on the disks tells a copy from a cluster
// that has restarted, but a copy has none of the running processes. So the archive is written in eras. An era is
// kept by boots, each of which a running keeper has admitted, and so ends once all of them have stopped.
//
// Only a keeper writes to the bucket, and every object's name has its era. A cluster deletes only what it has uploaded
// in its present era, and since it last found a copy's object, until an operator claims the rest for it. Even
// then it deletes none of the rest while the bucket has another history's objects: see archive/others.go.
//
// lab/model/eras has a model of these rules. Change that first.

// An EraID is drawn at random, and is never 0.
type EraID uint64

// An Era is a time during which some process of a cluster was always running.
type Era struct {
	ID EraID `cbor:"1,keyasint"`
	// UnixSeconds is when it began, if that is known. Only operators go by it.
	UnixSeconds int64 `cbor:"2,keyasint,omitempty"`
	// Claimed is set once an operator has said that this cluster, and no other that goes on in it, is the real one.
	Claimed bool `cbor:"3,keyasint,omitempty"`
}

// Eras is what a cluster knows of those who write to its archive.
type Eras struct {
	// Line has the cluster's own, from the first to the present one.
	Line []Era `cbor:"1,keyasint,omitempty"`
	// Copies has the others that have been found in the bucket.
	Copies []Era `cbor:"2,keyasint,omitempty"`
	// Held is set while another cluster may need objects that this one doesn't. See Archive.Shared.
	Held bool `cbor:"3,keyasint,omitempty"`
	// Keepers keep the present era, and Waiting have asked to. No node is there twice.
	Keepers []Replica `cbor:"4,keyasint,omitempty"`
	Waiting []Replica `cbor:"5,keyasint,omitempty"`
}

// A NewEra is begun by a node that no keeper has admitted to the era After.
type NewEra struct {
	Era   Era   `cbor:"1,keyasint"`
	After EraID `cbor:"2,keyasint,omitempty"`
}

// Present returns the newest era of the line, or 0.
func (e Eras) Present() EraID {
	if len(e.Line) == 0 {
		return 0
	}
	return e.Line[len(e.Line)-1].ID
}

func hasEra(eras []Era, id EraID) bool {
	return slices.ContainsFunc(eras, func(era Era) bool { return era.ID == id })
}

// InLine reports whether an era is the present one, or led to it.
func (e Eras) InLine(id EraID) bool { return hasEra(e.Line, id) }

// IsCopy reports whether an era has been found to be a copy's.
func (e Eras) IsCopy(id EraID) bool { return hasEra(e.Copies, id) }

// Hold names the present hold, or is 0. A claim has that name, so one that comes late ends no later hold.
func (e Eras) Hold() uint64 {
	if !e.Held {
		return 0
	}
	return uint64(e.Present()) + uint64(len(e.Copies))
}

// IsNews reports whether an object shows that there is a copy of which e and a shard's archive don't know. A copy of the
// machines' memory goes on in the same era, and shows by the number of a change that this cluster has yet to reach, or by its records.
func (e Eras) IsNews(o Object, a Archive) bool {
	if o.Era == e.Present() {
		return o.Change > a.NextChange && len(e.Keepers) > 0
	}
	return !e.InLine(o.Era) && !e.IsCopy(o.Era)
}

// noteBoot takes a node's report. A keeper's admits all who wait. Any such report in a
// copy's Raft log comes before those of the copy's own boots, and so admits none of them.
func (m *Map) noteBoot(r ArchiveReport) {
	e, boot := &m.Eras, Replica{Node: r.Node, Boot: r.Boot}
	others := func(boots []Replica) []Replica {
		return slices.DeleteFunc(slices.Clone(boots), func(b Replica) bool { return b.Node == r.Node || !m.Has(b.Node) })
	}
	switch {
	case slices.Contains(e.Keepers, boot):
		e.Keepers, e.Waiting = slices.Concat(e.Keepers, e.Waiting), nil
	case !r.Flags.On:
		e.Keepers, e.Waiting = others(e.Keepers), others(e.Waiting)
	case r.Begin != nil && r.Begin.After == e.Present():
		if len(e.Line) > 0 {
			m.editArchives(func(a *Archive) { *a = a.forked(0, 0) })
			m.holdArchive()
		}
		e.Line, e.Keepers, e.Waiting = append(slices.Clip(e.Line), r.Begin.Era), append(others(e.Waiting), boot), nil
	case !slices.Contains(e.Waiting, boot):
		e.Keepers, e.Waiting = others(e.Keepers), append(others(e.Waiting), boot)
	}
}

func (m *Map) editArchives(edit func(*Archive)) {
	for id := range m.Shards {
		edit(&m.edit(record.ShardID(id)).Archive)
	}
}

func (m *Map) holdArchive() {
	m.Eras.Held = true
	m.editArchives(func(a *Archive) { a.Shared = a.NextChange })
}

func (m *Map) noteCopy(id EraID) {
	if e := &m.Eras; id == e.Present() {
		e.Keepers = nil
	} else {
		e.Copies = append(slices.Clip(e.Copies), Era{ID: id})
		m.holdArchive()
	}
}

func (m *Map) claimArchive(hold uint64) {
	e := &m.Eras
	if hold != e.Hold() {
		return
	}
	e.Held, e.Line, e.Copies = false, slices.Clone(e.Line), slices.Clone(e.Copies)
	for _, eras := range [][]Era{e.Line[:len(e.Line)-1], e.Copies} {
		for i := range eras {
			eras[i].Claimed = true
		}
	}
}
