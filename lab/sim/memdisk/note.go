package memdisk

import "slices"

// A note is the disk.Note of the machine that an image was last opened on. A Clone has none, and the
// original keeps its own. So a node that runs on a clone and then on the original has gone to another
// machine and back.
type note struct {
	boots []uint64
	term  uint64
	// found is the image's damageFound when the note was begun. Any more voids it.
	found int
}

// LoseNote is for a loss of power, a clean stop or a failed sync.
func (im *Image) LoseNote() { im.note = nil }

// openNote takes over the image's note, or begins one. A damaged disk has none.
func (d *Disk) openNote() {
	if d.Damage() != 0 {
		d.image.LoseNote()
	} else if d.note() == nil {
		d.image.note = &note{found: d.image.damageFound}
	}
}

// note returns nil if the note is void.
func (d *Disk) note() *note {
	if n := d.image.note; n != nil && n.found == d.image.damageFound {
		return n
	}
	return nil
}

func (d *Disk) NoteBoot(boot uint64) {
	if n := d.note(); n != nil {
		n.boots = append(n.boots, boot)
	}
}

func (d *Disk) HasAllOf(boot uint64) bool {
	n := d.note()
	return n != nil && slices.Contains(n.boots, boot)
}

func (d *Disk) NoteTerm(term uint64) {
	if n := d.note(); n != nil {
		n.term = term
	}
}

func (d *Disk) NotedTerm() uint64 {
	if n := d.note(); n != nil {
		return n.term
	}
	return 0
}
