package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories a shard's state goes on without acknowledged records.

// eachLoss runs a story for both commands. lose makes some writes that then are lost, and gives them up with no word on locks.
func eachLoss(t *testing.T, config sim.Config, run func(s *story, lose func(writes func()))) {
	t.Run("recover", func(t *testing.T) {
		s := begin(t, config)
		run(s, func(writes func()) {
			survivor, _ := s.deposeWith()
			s.client = s.NewGatewayOf(s.Writer(0))
			writes()
			s.rebuildFrom(survivor)
			s.client = s.NewClient()
		})
	})
	t.Run("accept-loss", func(t *testing.T) {
		s := beginApart(t, config)
		run(s, func(writes func()) {
			writer, a, b := s.cast()
			s.Run(time.Second)
			lag := s.Drop(all(to(b), records))
			writes()
			s.WaiveLost()
			replaceDisks(writer, a)
			lag.Release()
			s.untilSaid("shard 0", "accept-loss")
			s.acceptLoss()
			s.Settle()
		})
	})
}

func contend(ticket string) *api.Write {
	queue := api.QueueOf("job")
	return &api.Write{Name: queue, Register: &api.Instance{Service: queue, Instance: ticket, TtlMs: 3_600_000, LingerMs: new(uint32)}}
}

func putValue(key, value string) *api.Write {
	return &api.Write{Name: key, Cursor: []byte(value), MaxRevision: new(uint64(1 << 62))}
}

func (s *story) getValue(key string) *sim.Op {
	return s.client.Lookup(0, &api.Filter{Kind: api.Filter_CURSOR, Name: key}, 0)
}

func (s *story) order(admin *api.Admin) {
	s.t.Helper()
	answer := s.repeat(s.Leader(), admin)
	s.expect(answer.Code == api.Code_OK, "%v gave %v", admin, answer)
	s.Run(100 * time.Millisecond)
}

func (s *story) confirmState() { s.order(&api.Admin{ConfirmState: s.Map().Version}) }
func (s *story) confirmLocks() { s.order(&api.Admin{ConfirmLocks: s.Map().Version}) }

func TestNoLockIsGrantedAfterALossUntilItsTTLIsStated(t *testing.T) {
	eachLoss(t, sim.Config{}, func(s *story, lose func(func())) {
		lose(func() {
			s.client.Write(contend("first")).Must()
			s.client.Write(claim("first")).Must()
		})
		s.confirmState()
		s.Writer(0).Crash()
		s.expectError(s.client.Write(contend("second")), clientcore.ErrLost)
		s.expectError(s.client.Write(claim("second")), clientcore.ErrRefused, clientcore.ErrLost)
		s.expectError(s.client.Lookup(0, sim.Service(api.QueueOf("job")), 0), clientcore.ErrLost)
		s.client.Register(billing, "plain", time.Hour).Must()

		s.until(func() bool { return s.Leader() != nil })
		s.confirmLocks()
		s.client.Renew(s.client.Write(contend("second")).Must()).Must()
		s.client.Write(claim("second")).Must()
	})
}

func TestLocksAreGrantedAgainOnceTheLongestTTLHasPassed(t *testing.T) {
	const longest = 2 * time.Minute
	eachLoss(t, sim.Config{Tuning: node.Tuning{LongestLock: longest}}, func(s *story, lose func(func())) {
		var granted time.Duration
		lose(func() {
			s.client.Write(contend("first")).Must()
			granted = s.Now()
		})
		s.Run(granted + longest - s.Now())
		s.expectError(s.client.Write(contend("second")), clientcore.ErrRefused, clientcore.ErrLost)
		s.Run(time.Minute)
		s.client.Write(contend("second")).Must()
	})
}

func TestLocksAreGrantedAtOnceAfterAnOrderThatHasWaitedForThem(t *testing.T) {
	t.Run("recover", func(t *testing.T) {
		s := begin(t, sim.Config{})
		s.loseTheQuorum()
		to, order := s.Recovery()
		order.LocksOutwaited = true
		s.repeat(to, order)
		s.Settle()
		s.client.Renew(s.client.Write(contend("next")).Must()).Must()
	})
	t.Run("accept-loss", func(t *testing.T) {
		s := begin(t, sim.Config{Retention: 5 * time.Second})
		s.save("old")
		s.untilTrimmed()
		s.WaiveLost()
		s.damageTheCheckpoints()
		s.Run(10 * time.Second)
		order := s.LossAccepted()
		order.LocksOutwaited = true
		s.repeat(s.Writer(0), order)
		s.Settle()
		s.client.Renew(s.client.Write(contend("next")).Must()).Must()
	})
}

// The second has seen its turn come, and the loss puts the first back in front of it.
func TestNoPlaceInAQueueIsRenewedAfterALoss(t *testing.T) {
	eachLoss(t, sim.Config{}, func(s *story, lose func(func())) {
		first, second := s.client.Write(contend("first")).Must(), s.client.Write(contend("second")).Must()
		s.Run(time.Second)
		lose(func() { s.client.Deregister(first).Must() })
		s.confirmLocks()
		s.expectError(s.client.Renew(first), clientcore.ErrNoLease)
		s.expectError(s.client.Renew(second), clientcore.ErrNoLease)
	})
}

func TestStateFromBeforeALossIsRefusedUntilItIsConfirmed(t *testing.T) {
	fenced := func(token uint64) *api.Write {
		return &api.Write{Name: orders, Events: [][]byte{[]byte("paid")}, Fence: &api.Fence{Lock: "job", Token: token}}
	}
	eachLoss(t, sim.Config{}, func(s *story, lose func(func())) {
		s.client.Write(putValue("changed", "old")).Must()
		s.client.Write(putValue("kept", "old")).Must()
		s.client.Write(fenced(5)).Must()
		s.Run(time.Second)
		early := &api.Admin{ConfirmState: s.Map().Version}
		lose(func() {
			s.client.Write(putValue("changed", "new")).Must()
			s.client.Write(putValue("created", "new")).Must()
			s.client.Write(fenced(9)).Must()
		})
		s.expectError(s.getValue("changed"), clientcore.ErrLost)
		s.order(early)

		s.expectError(s.getValue("changed"), clientcore.ErrLost)
		s.expectError(s.getValue("created"), clientcore.ErrLost)
		s.expectError(s.client.Write(&api.Write{Name: "created", Cursor: []byte("again"), Revision: new(uint64)}), clientcore.ErrRefused, clientcore.ErrLost)
		s.expectError(s.client.Write(fenced(5)), clientcore.ErrRefused, clientcore.ErrLost)
		removal := &api.Write{Name: orders, Fence: fenced(5).Fence, FenceChange: &api.FenceChange{Remove: true}, MaxRevision: new(uint64(1 << 62))}
		s.expectError(s.client.Write(removal), clientcore.ErrRefused, clientcore.ErrLost)
		values := &api.Filter{Kind: api.Filter_STATE_PREFIX, Machine: api.ValuesMachine}
		for _, r := range []*api.Request{
			{Lookup: &api.Lookup{Filter: values}},
			{Subscribe: &api.Subscribe{Filter: values}},
			{Lookup: &api.Lookup{Filter: &api.Filter{Kind: api.Filter_FENCES}}},
			{Lookup: &api.Lookup{Filter: &api.Filter{}, Command: &api.Command{Operation: api.OpListStreams}}},
			{Lookup: &api.Lookup{Filter: &api.Filter{}, Command: &api.Command{Operation: api.OpListGroups}}},
		} {
			s.expectCode(s.Dial(s.Writer(0)).Send(r), api.Code_LOST)
		}

		s.client.Write(putValue("changed", "mended")).Must()
		s.client.Write(&api.Write{Name: orders, Fence: fenced(9).Fence, FenceChange: &api.FenceChange{}}).Must()
		mended := s.getValue("changed").Must().Response
		s.expect(string(mended.Cursor) == "mended" && !mended.Unsure, "a value that was written again is %v", mended)
		s.confirmRecovery()
		kept := s.getValue("kept").Must().Response
		s.expect(string(kept.Cursor) == "old" && !kept.Unsure, "a confirmed value is %v", kept)
		s.expectError(s.client.Write(fenced(5)), clientcore.ErrFenced)
		s.client.Write(fenced(9)).Must()
	})
}

func TestAValueThatIsDeletedAfterALossStaysSureThroughRestarts(t *testing.T) {
	eachLoss(t, sim.Config{}, func(s *story, lose func(func())) {
		s.client.Write(putValue("early", "")).Must()
		s.Run(time.Second)
		lose(func() { s.client.Write(putValue("early", "lost")).Must() })
		deleted := []string{"first", "last"}
		for _, key := range deleted {
			s.client.Write(putValue(key, "")).Must()
		}
		for range 2 {
			s.save("more")
			s.Run(40 * time.Second) // Each node saves a checkpoint.
			s.restartEach()
			for _, key := range deleted {
				answer := s.getValue(key).Must().Response
				s.expect(answer.Revision == 0 && !answer.Unsure, "a deleted value is %v", answer)
			}
			s.expectError(s.getValue("early"), clientcore.ErrLost)
		}
	})
}

func TestEveryAcknowledgedDeletionLiftsItsValuesDoubt(t *testing.T) {
	s := begin(t, sim.Config{})
	s.rebuildFrom(s.Nodes[0])
	s.client = s.NewClient()
	const most = 16_384
	for from := 0; from < most; from += 256 {
		var deletions []*sim.Op
		for i := range 256 {
			deletions = append(deletions, s.client.Write(putValue(fmt.Sprint(from+i), "")))
		}
		for _, deletion := range deletions {
			deletion.Must()
		}
	}
	s.getValue("0").Must()
	s.client.Write(putValue("1", "")).Must()
	s.expectError(s.client.Write(putValue("another", "")), clientcore.ErrRefused, clientcore.ErrLost)
	s.Run(40 * time.Second) // Each node saves a checkpoint.
	s.restartEach()
	s.getValue("0").Must()
	s.confirmRecovery()
	s.client.Write(putValue("another", "")).Must()
}

func TestARefusedValueNeverPassesForASureOne(t *testing.T) {
	s := begin(t, sim.Config{})
	survivor, _ := s.deposeWith(putValue("owner", "stranded"))
	s.NewGatewayOf(s.Writer(0)).Write(putValue("owner", "acknowledged")).Must()
	s.rebuildFrom(survivor)

	s.expectError(s.getValue("owner"), clientcore.ErrLost)
	s.confirmRecovery()
	s.expect(s.getValue("owner").Must().Response.Unsure, "the value is not marked")
	s.client.Write(putValue("owner", "again")).Must()
	s.expect(!s.getValue("owner").Must().Response.Unsure, "the next value is marked")
}

func TestALossThatTheStateHasAppliedPutsNothingInDoubt(t *testing.T) {
	s := begin(t, sim.Config{})
	held := s.client.Write(contend("first")).Must()
	s.Run(time.Second)
	s.loseOffset(s.client.Append(orders, "lost").Must().Response.Offset)
	s.client.Renew(held).Must()
	s.client.Write(contend("second")).Must()
	s.getValue("any").Must()
}

func TestARecoveryThatIsToKeepTheTokensIsRefused(t *testing.T) {
	s := begin(t, sim.Config{})
	s.loseTheQuorum()
	to, order := s.Recovery()
	order.KeepTokens = true
	answer := s.repeat(to, order)
	s.expect(answer.Code == api.Code_INVALID && to.Map().History() == 0, "the order gave %v", answer)
}

func TestAStateThatLaterSkipsAConfirmedLossIsInDoubtAgain(t *testing.T) {
	eachLoss(t, sim.Config{}, func(s *story, lose func(func())) {
		s.loseOffset(s.client.Write(putValue("first", "saved")).Must().Response.Offset)
		s.client.Append(orders, "kept").Must()
		s.Run(time.Second)
		lose(func() { s.client.Append(orders, "lost").Must() })
		s.confirmRecovery()
		s.confirmLocks()
		s.expect(string(s.getValue("first").Must().Response.Cursor) == "saved", "the state lacks the value already")
		for _, n := range s.Nodes {
			n.Crash()
			n.Disk.DamageCheckpoint(0)
			n.Start()
		}
		s.Run(30 * time.Second)
		s.expectError(s.getValue("first"), clientcore.ErrLost)
		s.expectError(s.client.Write(contend("next")), clientcore.ErrLost)
	})
}

func TestASaveThatOnlyMovesForwardsIsNotJudgedByStateInDoubt(t *testing.T) {
	eachLoss(t, sim.Config{}, func(s *story, lose func(func())) {
		s.client.Write(putValue("reader", "old")).Must()
		s.Run(time.Second)
		lose(func() { s.client.Write(putValue("reader", "new")).Must() })
		s.expectError(s.client.WriteAsIs(&api.Write{Name: "reader", Cursor: []byte("old")}), clientcore.ErrRefused, clientcore.ErrLost)
		s.expectError(s.getValue("reader"), clientcore.ErrLost)
	})
}

func TestARefusedValueKeepsItsMarkThroughASecondRecovery(t *testing.T) {
	s := begin(t, sim.Config{})
	survivor, _ := s.deposeWith(putValue("owner", "stranded"))
	s.rebuildFrom(survivor)
	s.confirmRecovery()
	s.Run(2 * time.Second)
	s.rebuildFrom(survivor)
	s.confirmRecovery()
	s.client = s.NewClient()
	s.expect(s.getValue("owner").Must().Response.Unsure, "the value is not marked")
}

func TestAGroupInDoubtHasNoMembers(t *testing.T) {
	join := func(name string) *api.Write {
		members := api.MembersOf("mailers")
		return &api.Write{Name: members, Register: &api.Instance{Service: members, Instance: name, TtlMs: 3_600_000, LingerMs: new(uint32)}}
	}
	eachLoss(t, sim.Config{}, func(s *story, lose func(func())) {
		early := s.client.Write(join("early")).Must()
		s.Run(time.Second)
		lose(func() { s.client.Append(orders, "lost").Must() })
		s.confirmLocks()
		s.expectError(s.client.Write(join("late")), clientcore.ErrRefused, clientcore.ErrLost)
		s.expectError(s.client.Renew(early), clientcore.ErrNoLease)
		s.confirmRecovery()
		s.client.Write(join("late")).Must()
	})
}

func TestARefusedDeletionNeverPassesForASureOne(t *testing.T) {
	t.Run("recover", func(t *testing.T) {
		s := begin(t, sim.Config{})
		put := s.client.Write(putValue("owner", "acknowledged")).Must().Response
		survivor, _ := s.deposeWith(&api.Write{Name: "owner", Cursor: []byte{}, Revision: new(put.Offset + 1)})
		s.rebuildFrom(survivor)
		s.confirmRecovery()
		got := s.getValue("owner").Must().Response
		s.expect(string(got.Cursor) == "acknowledged" && got.Unsure, "the value is %v", got)
		s.client.Write(&api.Write{Name: "owner", Cursor: []byte{}, Revision: &got.Revision}).Must()
		got = s.getValue("owner").Must().Response
		s.expect(got.Revision == 0 && !got.Unsure, "after another deletion, the value is %v", got)
	})
}

func TestALeaseWhoseUpdateWasLostIsNotRenewed(t *testing.T) {
	eachLoss(t, sim.Config{}, func(s *story, lose func(func())) {
		update := func(r *api.Renew, drained *bool) uint64 {
			in := &api.Instance{Service: r.Service, Instance: r.Instance, Incarnation: r.Incarnation, Draining: true, Drained: drained}
			return s.client.Write(clientcore.Replacing(&api.Write{Name: r.Service, Update: in})).Must().Response.Offset + 1
		}
		renew := func(r *api.Renew, want api.Code) {
			s.expectCode(s.Dial(s.Writer(0)).Send(&api.Request{Renew: r}), want)
		}
		kept, undone := s.client.Register(billing, "kept", time.Hour).Must().Renewal(), s.client.Register(billing, "undone", time.Hour).Must().Renewal()
		kept.Revision = update(kept, nil)
		s.Run(timing.CheckpointAfter + 5*time.Second)
		lose(func() { undone.Revision = update(undone, nil) })
		renew(kept, api.Code_OK)
		renew(undone, api.Code_NO_LEASE)

		update(kept, new(false)) // An operator's drain or its end gives a later revision.
		update(undone, new(false))
		renew(kept, api.Code_OK)
		renew(undone, api.Code_NO_LEASE)
	})
}

func TestADrainAndASecondRecoveryHideNoLostUpdate(t *testing.T) {
	s := begin(t, sim.Config{})
	r := s.client.Register(billing, "undone", time.Hour).Must().Renewal()
	update := func(drained *bool) uint64 {
		in := &api.Instance{Service: r.Service, Instance: r.Instance, Incarnation: r.Incarnation, Draining: true, Drained: drained}
		return s.NewGatewayOf(s.Writer(0)).Write(clientcore.Replacing(&api.Write{Name: r.Service, Update: in})).Must().Response.Offset + 1
	}
	survivor, _ := s.deposeWith()
	r.Revision = update(nil)
	s.rebuildFrom(survivor)
	update(new(true))
	update(new(false))
	s.Run(2 * time.Second)
	s.rebuildFrom(survivor)
	s.expectCode(s.Dial(s.Writer(0)).Send(&api.Request{Renew: r}), api.Code_NO_LEASE)
}

func TestADrainEndsNoLeaseWhoseLostUpdateTheStateHasApplied(t *testing.T) {
	s := begin(t, sim.Config{})
	r := s.client.Register(billing, "kept", time.Hour).Must().Renewal()
	update := func(drained *bool) uint64 {
		in := &api.Instance{Service: r.Service, Instance: r.Instance, Incarnation: r.Incarnation, Endpoint: "new", Drained: drained}
		return s.client.Write(clientcore.Replacing(&api.Write{Name: r.Service, Update: in})).Must().Response.Offset + 1
	}
	update(nil)
	update(new(true))
	r.Revision = update(nil)
	s.loseOffset(r.Revision - 1)
	update(new(false))
	s.expectCode(s.Dial(s.Writer(0)).Send(&api.Request{Renew: r}), api.Code_OK)
}
