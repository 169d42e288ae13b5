package shard

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/registry"
	"github.com/harborline/tideline/internal/protocol/shardlog"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A backup must not have a write and lack one that was acknowledged before it, even in another shard. So it has
// every writer hold back new writes and capture its state, and lets them go on once all have (journal/backup-at-one-moment.md).

const (
	// maxCuts bounds the states that a shard keeps for backups.
	maxCuts = 4
	// cutPieceBytes bounds one answer.
	cutPieceBytes = 1 << 20
)

const oldBackupClient = "a backup by this release of the client would leave something out: upgrade it"

// A cut is a shard's state at one position, for one attempt of a backup.
type cut struct {
	backup, attempt uint64
	epoch           record.Epoch
	// format is the newest that the backup's client knows.
	format uint32
	// from is the offset that the next write would have had, when writes began to wait. They do so until holdsUntil, unless that is 0.
	from       record.Offset
	holdsUntil time.Duration
	// unbroken says that no write was taken before the backup ended the cut.
	ended, unbroken bool
	usedAt          time.Duration

	// The state is that at position. encode is nil until it has been captured, and encoded until it has been asked for.
	position, horizon record.Offset
	floors            record.Floors
	encode            func() []byte
	encoded           []byte
}

func isCut(l *api.Lookup) bool {
	op := l.GetCommand().GetOperation()
	return op == api.OpBeginCut || op == api.OpEndCut || op == api.OpReadCut
}

// holdsWrites reports whether clients' writes must wait for a backup.
func (s *shard) holdsWrites() bool {
	return len(s.cuts) > 0 && slices.ContainsFunc(s.cuts, func(c *cut) bool { return c.holdsUntil != 0 && c.epoch == s.Epoch() })
}

// serveCut answers one of a backup's look-ups, on the shard's writer.
func (s *shard) serveCut(session *Session, r *api.Request) {
	m, op := new(api.Cut), r.Lookup.Command.Operation
	if err := m.UnmarshalVT(r.Lookup.Command.Args); err != nil || m.Format < api.PlainBackupFormat {
		session.Fail(r, api.Code_INVALID, oldBackupClient)
		return
	}
	i := slices.IndexFunc(s.cuts, func(c *cut) bool { return c.backup == m.Backup })
	switch isNew := i < 0 || s.cuts[i].attempt < m.Attempt || s.cuts[i].attempt == m.Attempt && s.cuts[i].epoch != s.Epoch(); {
	case op != api.OpBeginCut || !isNew:
	case i >= 0:
		s.cuts[i] = s.newCut(m)
	case len(s.cuts) < maxCuts:
		i, s.cuts = len(s.cuts), append(s.cuts, s.newCut(m))
	default: // The oldest is likeliest to be of a backup that has died. If not, that one tries again.
		i, s.cuts = maxCuts-1, append(slices.Delete(s.cuts, 0, 1), s.newCut(m))
	}
	if i < 0 || s.cuts[i].attempt != m.Attempt || op != api.OpBeginCut && s.cuts[i].encode == nil {
		session.Fail(r, api.Code_CONFLICT, "the shard's writer no longer has the state that the backup began with")
		return
	}
	c := s.cuts[i]
	switch c.usedAt = s.set.host.Now(); op {
	case api.OpBeginCut:
		s.beginCut(session, r, c)
	case api.OpEndCut:
		s.endCut(session, r, c)
	default:
		s.readCut(session, r, c, m.At)
	}
}

func (s *shard) newCut(m *api.Cut) *cut {
	hold := min(time.Duration(m.HoldMs)*time.Millisecond, api.LongestCut)
	return &cut{backup: m.Backup, attempt: m.Attempt, epoch: s.Epoch(), format: m.Format, from: s.Next(), holdsUntil: s.set.host.Now() + hold}
}

func (s *shard) answerOf(c *cut, r *api.Request) *api.Response {
	return &api.Response{Id: r.Id, Epoch: uint64(c.epoch), Offset: uint64(c.position), Next: uint64(s.Applied()), StalenessUs: api.Micros(s.Staleness())}
}

func (s *shard) beginCut(session *Session, r *api.Request, c *cut) {
	s.HurryReadIndex()
	s.confirm(session, r.SizeVT(), func(ok bool) {
		switch {
		case !ok || s.Epoch() != c.epoch:
			session.Fail(r, api.Code_RETRY, "the shard's replicas did not confirm its epoch")
		case s.Applied() < c.from:
			s.beginCut(session, r, c)
		case c.encode == nil && c.format < api.BackupFormat && s.timers.Len() > 0:
			c.holdsUntil = 0
			s.handleParked()
			session.Fail(r, api.Code_INVALID, oldBackupClient)
		default:
			if c.encode == nil {
				c.position, c.horizon, c.floors, c.encode = s.Applied(), s.Horizon(), s.Floors(), s.captureForBackup()
			}
			answer := s.answerOf(c, r)
			answer.Horizon, answer.Floors = uint64(c.horizon), wireFloors(c.floors)
			answer.Unconfirmed, answer.StateInDoubt = s.set.host.Map.UnconfirmedRecovery() != 0, s.stateIsUnconfirmed()
			answer.OffsetLead = uint64(s.Info().Lead)
			answer.HalfRestored = s.set.host.Map.IsBeingRestored()
			answer.UnsureValues = wireRanges(s.Info().UnsureValues())
			answer.Void = wireRanges(s.History.Void(record.Range{From: c.horizon, To: c.position}))
			if len(answer.Void) == 0 {
				answer.Void = []*api.Loss{{}} // A backup takes no answer for that of 0.4.0, which doesn't say.
			}
			session.Send(answer)
		}
	})
}

// captureForBackup is Checkpoint without the registry, which no backup has.
func (s *shard) captureForBackup() (encode func() []byte) {
	var sections []func() shardlog.Section
	for _, m := range s.machines {
		if m.kind != registry.Definition {
			encode := m.Capture()
			sections = append(sections, func() shardlog.Section { return shardlog.Section{Name: m.kind.Name, Data: encode()} })
		}
	}
	return func() []byte {
		var all []shardlog.Section
		for _, section := range sections {
			all = append(all, section())
		}
		return codec.Append(nil, all)
	}
}

func (s *shard) endCut(session *Session, r *api.Request, c *cut) {
	if !c.ended {
		c.ended, c.unbroken = true, s.Epoch() == c.epoch && (c.holdsUntil != 0 || s.Next() == c.from)
	}
	c.holdsUntil = 0
	s.handleParked()
	s.whenFresh(session, r, 0, func() { // Another writer may have taken over.
		answer := s.answerOf(c, r)
		if c.unbroken && s.Epoch() == c.epoch {
			answer.Revision = 1
		}
		session.Send(answer)
	})
}

func (s *shard) readCut(session *Session, r *api.Request, c *cut, at uint64) {
	if c.encoded == nil {
		var encoded []byte
		s.set.host.Background(func() { encoded = c.encode() }, func() {
			c.encoded = encoded
			s.readCut(session, r, c, at)
		})
		return
	}
	answer, size := s.answerOf(c, r), uint64(len(c.encoded))
	rest := c.encoded[min(at, size):]
	answer.Result, answer.End = rest[:min(len(rest), cutPieceBytes)], size
	if session.Send(answer); len(rest) <= cutPieceBytes && c.ended {
		s.cuts = slices.DeleteFunc(s.cuts, func(other *cut) bool { return other == c })
	}
}

// expireCuts keeps a backup that has stalled or died from holding writes or memory.
func (s *shard) expireCuts(now time.Duration) {
	held := s.holdsWrites()
	s.cuts = slices.DeleteFunc(s.cuts, func(c *cut) bool {
		if now >= c.holdsUntil {
			c.holdsUntil = 0
		}
		return now-c.usedAt > timing.CutLifetime
	})
	if held && !s.holdsWrites() {
		s.handleParked()
	}
}

func wireRanges(ranges record.Ranges) (wire []*api.Loss) {
	for _, r := range ranges {
		wire = append(wire, &api.Loss{From: uint64(r.From), To: uint64(r.To)})
	}
	return wire
}
