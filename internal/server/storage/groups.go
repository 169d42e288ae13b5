package storage

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// A search for a rare name would ask every file, and a day can leave 50,000. So closed
// files are put in groups, each with a filter of the names in them, and a search passes
// over a group that lacks its name. Groups only save work: one that is damaged or gone
// costs no record, and its files are grouped again.

const (
	groupSuffix = ".names"
	// maxGroupNames ends a group early, to bound the memory that building it takes.
	maxGroupNames = 4 << 20
	// groupBytesPerSecond paces the reading of sidecars, for a long log that has no groups yet.
	groupBytesPerSecond = 200 << 20
	// The grouper looks for work every groupTicks.
	groupTicks = 10
)

type group struct {
	logfile.Group
	fileID
	name string
	// damaged is set by whoever finds it so, for the grouper to act on.
	damaged atomic.Bool
	// reaches has stretches whose records are all held in the group. It belongs to the catalog's lock.
	reaches map[logfile.Segment]record.Range
}

// A grouper makes and deletes the groups, on a goroutine of its own.
type grouper struct {
	*recordLog
	groups []*group
	reader fileReader
}

func (l *recordLog) runGrouper() {
	g := &grouper{recordLog: l}
	names, _ := l.dir.fs.List(l.dir.path) // Groups that are missed are made again.
	files := l.catalog.list()
	bySalt := make(map[uint64]*file, len(files))
	for _, f := range files {
		bySalt[f.salt] = f
	}
	for _, name := range names {
		if id, ok := parseFileName(name, groupSuffix); ok {
			g.takeUp(id, bySalt)
		}
	}
	for ok := true; ok; ok = l.sleep(groupTicks * l.tick) {
		g.tend()
	}
}

// takeUp puts a group's file to use, for those of its members that haven't changed since.
func (g *grouper) takeUp(id fileID, bySalt map[uint64]*file) {
	taken := &group{fileID: id, name: id.stem() + groupSuffix, reaches: make(map[logfile.Segment]record.Range)}
	g.groups = append(g.groups, taken)
	r, size, err := g.dir.open(taken.name)
	if err != nil {
		return
	}
	defer r.Close()
	var members []logfile.Member
	taken.Group, members, _ = logfile.ReadGroup(r, size, id.salt) // Without members it is soon deleted.
	for _, m := range members {
		if f := bySalt[m.Salt]; f != nil {
			g.catalog.inspect(f, func(c *contents) {
				if c.hasSidecar() && c.seed == m.Seed {
					c.group = taken
				}
			})
		}
	}
}

// tend deletes the groups that are of no more use, and makes new ones.
func (g *grouper) tend() {
	var loose []*file
	used := make(map[*group]bool)
	for _, f := range g.catalog.list() {
		g.catalog.inspect(f, func(c *contents) {
			if c.group != nil && !c.group.damaged.Load() {
				used[c.group] = true
			} else if c.group = nil; c.hasSidecar() {
				loose = append(loose, f)
			}
		})
	}
	g.groups = slices.DeleteFunc(g.groups, func(old *group) bool {
		if !used[old] {
			g.attempt(func() error { return g.dir.remove(old.name) })
			g.handles.forget(old.name)
		}
		return !used[old]
	})
	for g.groupFiles > 0 && len(loose) >= g.groupFiles && !g.space.usage().Low && !g.isClosing() && g.failure() == nil {
		loose = loose[g.makeGroup(loose[:g.groupFiles]):]
	}
}

// makeGroup groups the first of some files, and returns how many it has dealt with.
func (g *grouper) makeGroup(files []*file) int {
	var builder logfile.GroupBuilder
	bySalt := make(map[uint64]*file)
	var owed time.Duration
	n := 0
	for ; n < len(files) && builder.Keys() < maxGroupNames && !g.isClosing(); n++ {
		owed += time.Duration(g.addMember(&builder, files[n])) * time.Second / groupBytesPerSecond
		if bySalt[files[n].salt] = files[n]; owed > time.Millisecond {
			g.sleep(owed)
			owed = 0
		}
	}
	id := fileID{files[0].number, rand.Uint64()}
	if builder.Keys() > 0 && !g.isClosing() {
		err := g.dir.replace(id.stem()+groupSuffix, builder.Encode(id.salt))
		if err == nil {
			g.takeUp(id, bySalt)
		} else if !isNoRoom(err) && !isNoDescriptor(err) {
			g.fail(err)
		}
	}
	return n
}

// addMember returns how many bytes it has read.
func (g *grouper) addMember(builder *logfile.GroupBuilder, f *file) int {
	var generation int
	g.catalog.inspect(f, func(c *contents) { generation = c.generation })
	sidecar, err := g.reader.readWhole(g.dir, f.sidecarName)
	if err == nil {
		err = builder.Add(bytes.NewReader(sidecar), int64(len(sidecar)), f.salt)
	}
	if isDamage(err) {
		g.reindex(f, generation, err)
	}
	return len(sidecar)
}

// lacks reports whether it is certain that none of a group's files has a record that matches.
func (l *recordLog) lacks(g *group, filter record.Filter) bool {
	if g == nil || g.damaged.Load() {
		return false
	}
	r := l.handles.lazy(g.name)
	defer r.release()
	lacks, err := g.Lacks(r, filter)
	if isUnreadable(err) {
		g.damaged.Store(true)
	}
	return lacks
}

// scrubGroups checks each group's file on the device.
func (l *recordLog) scrubGroups(reader *fileReader, pace func(n int) bool) {
	seen := map[*group]bool{nil: true}
	for _, f := range l.catalog.list() {
		var g *group
		l.catalog.inspect(f, func(c *contents) { g = c.group })
		if seen[g] || l.isClosing() {
			continue
		}
		seen[g] = true
		b, err := reader.readWhole(l.dir.onDevice(), g.name)
		if err == nil {
			err = logfile.CheckGroup(bytes.NewReader(b), int64(len(b)), g.salt)
		}
		if pace(len(b)); isUnreadable(err) {
			g.damaged.Store(true)
		}
	}
}
