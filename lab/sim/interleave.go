package sim

import (
	"bytes"
	"slices"
)

// A jobView is a process's way to a bucket. With Stagger, it takes a job's changes back as the job ends, to be made again one by one.
type jobView struct {
	*Bucket
	changes []objectChange
}

// An objectChange leads from one state of an object to another.
type objectChange struct {
	name     string
	from, to objectState
}

type objectState struct {
	contents []byte
	exists   bool
}

func (b *Bucket) state(name string) (s objectState) {
	s.contents, s.exists = b.Objects[name]
	return s
}

func (b *Bucket) setState(name string, s objectState) {
	if b.Objects[name] = s.contents; !s.exists {
		delete(b.Objects, name)
		b.cluster.archiveUnchecked = b.cluster.archiveUnchecked || b == b.cluster.Bucket
	}
}

// Put implements archive.Bucket.
func (v *jobView) Put(name string, contents []byte) error {
	defer v.note(name, v.state(name))
	return v.Bucket.Put(name, contents)
}

// Delete implements archive.Bucket.
func (v *jobView) Delete(name string) error {
	defer v.note(name, v.state(name))
	return v.Bucket.Delete(name)
}

func (v *jobView) note(name string, from objectState) {
	if to := v.state(name); v.Stagger > 0 && (to.exists != from.exists || !bytes.Equal(to.contents, from.contents)) {
		v.changes = append(v.changes, objectChange{name, from, to})
	}
}

func (v *jobView) run(work func()) []objectChange {
	v.changes = nil
	work()
	for _, change := range slices.Backward(v.changes) {
		v.setState(change.name, change.from)
	}
	return v.changes
}

// makeChanges goes no further than the one that is under way when the process ends.
func (p *process) makeChanges(b *Bucket, changes []objectChange, done func()) {
	if len(changes) == 0 {
		done()
		return
	}
	p.cluster.After(p.cluster.Between(0, b.Stagger), func() {
		if b.setState(changes[0].name, changes[0].to); p.machine.Running() && p.machine.process == p {
			p.makeChanges(b, changes[1:], done)
		}
	})
}
