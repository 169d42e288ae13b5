package scenario

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

// This file has users overwrite the same few names in each way that a write can say
// what it replaces, and take turns with locks whose former holders go on writing.

const (
	sharedCursor = "consumer"
	quickly      = 100 * time.Millisecond
)

// replace sends an update or a saved cursor as the Go client would, with the last revision that the
// user was told, with seen as the first Go clients did, or bare.
func (u *user) replace(name string, w *api.Write) (op *sim.Op) {
	switch u.s.Rand.IntN(7) {
	case 0, 1:
		op = u.Write(w)
	case 2, 3:
		w.Revision = new(u.revisions[name])
		op = u.Write(w)
	case 4:
		u.Timeout = min(u.Timeout, quickly) // Its seen never rises, and the user's other writes wait behind it.
		w.Seen = new(u.shardNext[u.s.ShardOf(w.Name)])
		op = u.WriteAsIs(w)
	default:
		op = u.WriteAsIs(w)
	}
	op.Then = func(op *sim.Op) {
		if u.revisions[name] = op.Response.GetRevision(); op.Err == nil && (w.Update != nil || len(w.Cursor) > 0) {
			u.revisions[name] = op.Response.Offset + 1
		}
	}
	return op
}

// update comes in pairs, since few incarnations last until a second is drawn.
func (u *user) update(registration *sim.Op) *sim.Op {
	w, other := u.NewUpdate(registration), pick(u.s.Rand, u.s.users...)
	name := w.Name + " " + w.Update.Instance
	u.s.later(u.s.spread(quickly/1000, quickly), func() { other.replace(name, other.NewUpdate(registration)) })
	return u.replace(name, w)
}

func (u *user) newSave() *api.Write {
	s := u.s
	w := &api.Write{Name: sharedCursor, Cursor: []byte{}}
	if s.Chance(0.8) {
		w.Cursor = sim.CursorAt(pick[uint32](s.Rand, 0, 0, 0, 1), s.Rand.Uint64N(20))
	}
	return w
}

func (u *user) useCursor() {
	if u.s.Chance(0.3) {
		u.Lookup(u.s.ShardOf(sharedCursor), &api.Filter{Kind: api.Filter_CURSOR, Name: sharedCursor}, u.staleness())
	} else {
		u.replace(sharedCursor, u.newSave())
	}
}

// fence returns the user's token for one of two locks. Now and then it has just taken them again.
func (u *user) fence() *api.Fence {
	s := u.s
	if u.token == 0 || s.Chance(0.3) {
		s.lastToken++
		u.token = s.lastToken
	}
	return &api.Fence{Lock: pick(s.Rand, "job", "job", "job", "other"), Token: u.token}
}

func (u *user) writeUnderLock() {
	s := u.s
	name := pick(s.Rand, streams[0], sharedCursor)
	switch s.Rand.IntN(10) {
	case 0:
		u.Lookup(s.ShardOf(name), &api.Filter{Kind: api.Filter_FENCES}, u.staleness())
	case 1:
		u.Write(&api.Write{Name: name, Fence: u.fence(), FenceChange: &api.FenceChange{OfCursor: s.Chance(0.5), Remove: s.Chance(0.5)}})
	case 2, 3:
		w := u.newSave()
		w.Fence = u.fence()
		u.replace(sharedCursor, w)
	default:
		w := &api.Write{Name: name, Fence: u.fence()}
		for _, event := range u.events() {
			w.Events = append(w.Events, []byte(event))
		}
		u.Write(w)
	}
}
