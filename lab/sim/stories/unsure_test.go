package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// These stories go on after a loss, and want nothing that it has put in doubt to be passed off as sure.

func claim(holder string) *api.Write {
	return &api.Write{Name: billing, IfAbsent: true, Register: &api.Instance{Service: billing, Instance: "lock", Endpoint: holder, TtlMs: 3_600_000}}
}

func appendOnce(events ...string) *api.Write {
	w := &api.Write{Name: orders, IdempotencyKey: []byte("key")}
	for _, event := range events {
		w.Events = append(w.Events, []byte(event))
	}
	return w
}

// deposeWith cuts the writer off, and has it number a write that the others close its epoch without.
func (s *story) deposeWith(writes ...*api.Write) (deposed *sim.Node, stranded *sim.Op) {
	deposed, epoch := s.Writer(0), s.Epoch(0)
	s.Run(50 * time.Millisecond)
	caller := s.NewGatewayOf(deposed)
	caller.Timeout = time.Minute
	s.Isolate(deposed)
	for _, w := range writes {
		stranded = caller.Write(w)
	}
	s.untilClosed(epoch)
	return deposed, stranded
}

// rebuildFrom loses every other node's disk, and accepts that.
func (s *story) rebuildFrom(survivor *sim.Node) {
	s.WaiveLost()
	replaceDisks(s.Others(survivor)...)
	s.Heal()
	s.untilSaid(noQuorum)
	s.recover()
	s.Settle()
}

// loseOffset damages every copy of one write's record, and accepts that.
func (s *story) loseOffset(offset uint64) {
	s.t.Helper()
	s.Run(2 * time.Second)
	s.WaiveLost()
	for _, n := range s.Nodes {
		n.Disk.DamageRun(0, s.Epoch(0), record.Offset(offset))
	}
	s.expectError(s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), From: new(offset)}), clientcore.ErrLost)
	s.acceptLoss()
	s.Settle()
}

func TestARebuildGivesNoFencingTokenTwice(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Register(billing, "older", time.Hour).Must()
	survivor, stranded := s.deposeWith(claim("stranded"))
	granted := s.client.Write(claim("granted")).Must()
	s.rebuildFrom(survivor)

	s.expectError(stranded, clientcore.ErrOutcomeUnknown)
	s.expectError(s.client.Renew(granted), clientcore.ErrNoLease)
	s.expectList(s.client.Discover(billing), "older")
	s.confirmLocks()
	again := s.client.Write(claim("again")).Must()
	s.expect(again.Renewal().Incarnation > granted.Renewal().Incarnation, "an incarnation was given twice")
}

func TestARebuildAcknowledgesNoRepeatOfAnUnsureWrite(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("everywhere")
	survivor, _ := s.deposeWith(appendOnce("stranded"))
	s.rebuildFrom(survivor)

	s.expectError(s.NewGatewayOf(survivor).Write(appendOnce("stranded")), clientcore.ErrOutcomeUnknown, clientcore.ErrLost)
	entries, _ := s.readPastLosses(orders, true)
	s.expectList(payloads(entries), "everywhere", "stranded")
}

func TestAWatcherGetsAResyncInPlaceOfUnsureRecords(t *testing.T) {
	s := begin(t, sim.Config{})
	live := s.NewGatewayOf(s.Writer(0)).Watch(sim.Stream(orders))
	s.Run(time.Second)
	s.save("everywhere")
	survivor, _ := s.deposeWith(appendOnce("stranded"))
	s.save("at the same offset")
	s.rebuildFrom(survivor)

	slow := s.resume(sim.Stream(orders), 0)
	s.save("after")
	for _, w := range []*sim.Watch{live, slow} {
		s.until(func() bool { return slices.Contains(w.Events(), "after") })
		s.expectList(w.Events(), "everywhere", "after")
		s.expect(w.Resyncs == 1, "the watcher had %d resyncs", w.Resyncs)
	}
}

// The survivor hears of the next epoch only from a peer, saves a checkpoint in it, and then forgets it.
func TestACheckpointOfAForgottenEpochMakesNoDroppedRecordSure(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("everywhere")
	survivor, stranded := s.deposeWith(appendOnce("stranded"))
	taken := s.NewGatewayOf(s.Writer(0)).Append(orders, "at the same offset").Must().Response
	s.Heal()
	s.Drop(all(to(survivor), func(m sim.Message) bool {
		m.Raft = nil
		return false
	}))
	s.Run(timing.CheckpointAfter + 5*time.Second)
	retried := stranded.Must().Response
	survivor.Crash()
	s.WaiveLost()
	replaceDisks(s.Others(survivor)...)
	survivor.Start()
	s.Heal()
	s.untilSaid(noQuorum)
	s.recover()

	s.save("after")
	slow := s.resume(sim.Stream(orders), 0)
	s.until(func() bool { return slices.Contains(slow.Events(), "after") })
	s.expectList(slow.Events(), "everywhere", "at the same offset", "stranded", "after") // Its retry was committed.
	s.expect(retried.Offset == taken.Offset+1, "the retry was acknowledged at %d, after %d", retried.Offset, taken.Offset)
}

func TestASurvivorThatRestartsIsSureOfWhatItsCheckpointHas(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Register(billing, "older", time.Hour).Must()
	s.Run(timing.CheckpointAfter + 5*time.Second)
	survivor := s.Writer(0)
	survivor.Crash()
	s.WaiveLost()
	replaceDisks(s.Others(survivor)...)
	survivor.Start()
	s.untilSaid(noQuorum)
	s.recover()
	s.Settle()
	s.expectList(s.client.Discover(billing), "older")
}

func TestAConditionTakesNoUnsureEventForTheOneThatItNames(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("everywhere")
	survivor, _ := s.deposeWith(appendOnce("stranded"))
	own := s.NewGatewayOf(s.Writer(0)).Append(orders, "at the same offset").Must().Response
	s.rebuildFrom(survivor)

	s.expectError(s.client.AppendIf(orders, own.Offset+1, "misled"), clientcore.ErrRefused, clientcore.ErrConflict)
	gap := s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), From: new(own.Offset + 1)})
	s.expectError(gap, clientcore.ErrLost)
	s.client.AppendIf(orders, gap.Response.Next, "aware").Must()
	s.expectError(s.client.AppendIf(orders, gap.Response.Next, "second"), clientcore.ErrRefused, clientcore.ErrConflict)
}

func TestTheRepeatOfAWriteThatWasGivenUpIsStoredAnew(t *testing.T) {
	s := begin(t, sim.Config{})
	s.loseOffset(s.client.Write(appendOnce("paid", "shipped")).Must().Response.Offset)

	anew := s.client.Write(appendOnce("paid", "shipped")).Must().Response
	again := s.client.Write(appendOnce("paid", "shipped")).Must().Response
	s.expect(again.Offset == anew.Offset, "it was stored at %d, and a repeat was answered %d", anew.Offset, again.Offset)
	entries, _ := s.surviving(orders)
	s.expectList(payloads(entries), "paid", "shipped")
}

func TestAResentWriteThatWasGivenUpIsNotAcknowledged(t *testing.T) {
	s := begin(t, sim.Config{})
	s.loseOffset(s.Dial(s.Writer(0)).Send(write(1, "lost")).Wait().Offset)
	s.expectCode(s.Dial(s.Writer(0)).Send(write(1, "lost")), api.Code_LOST)
}

func TestAConditionAgreesWithAReadAfterALoss(t *testing.T) {
	s := begin(t, sim.Config{})
	kept := s.client.AppendIf(orders, 0, "kept").Must().Response
	s.Run(time.Second)
	s.loseOffset(s.client.AppendIf(orders, kept.Offset+1, "lost").Must().Response.Offset)
	s.client.AppendIf(orders, kept.Offset+1, "next").Must()
}

func TestAConditionThatALossMayHideHoldsUpNoOtherAppend(t *testing.T) {
	s := begin(t, sim.Config{})
	s.loseARecord(s.Nodes[0])
	conditional, began := s.client.AppendIf("new", 0, "opened"), s.Now()
	s.save("plain")
	atMost(s, "the wait of a plain append", s.Now()-began, time.Second)
	s.expectError(conditional, clientcore.ErrRefused, clientcore.ErrLost)
}

func TestABackwardReadEndsAtAnAcceptedLossUnlessItWouldHaveAHole(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("kept")
	s.Run(time.Second)
	lost := s.client.Append(orders, "lost").Must().Response.Offset
	s.loseOffset(lost)

	before := func(stream string) *sim.Op {
		return s.client.Scan(0, &api.Scan{Filter: sim.Stream(stream), To: new(lost + 1), Backward: true})
	}
	s.expectError(before(orders), clientcore.ErrLost)
	end := before("new").Must().Response
	s.expect(end.Horizon == lost+1 && end.Next == end.Horizon, "a new stream's history ends with %v", end)
}

func TestABackwardReadDoesNotTakeAnEmptiedStreamForANewOne(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Trim(orders, s.client.Append(orders, "trimmed").Must().Response.Offset+1).Must()
	s.Run(time.Second)
	lost := s.client.Append(orders, "lost").Must().Response.Offset
	s.loseOffset(lost)
	s.expectError(s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), To: new(lost + 1), Backward: true}), clientcore.ErrLost)
	s.client.Trim(orders, s.client.Append(orders, "after").Must().Response.Offset).Must()
	end := s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), Backward: true}).Must().Response
	s.expect(len(end.Entries) == 1 && end.Next == end.Horizon, "after a trim past the loss, the stream ends with %v", end)
}

func TestABackwardReadDoesNotTakeAnExpiredStreamForANewOne(t *testing.T) {
	s := begin(t, sim.Config{Retention: 5 * time.Second})
	expired := s.client.Append(orders, "expired").Must().Response.Offset
	s.RunUntil(time.Minute, func() bool { return s.Map().Shards[0].Horizon > record.Offset(expired) })
	s.keepLong("")
	s.client.Append("other", "kept").Must()
	s.Run(time.Second)
	lost := s.client.Append(orders, "lost").Must().Response.Offset
	s.loseOffset(lost)
	s.expectError(s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), To: new(lost + 1), Backward: true}), clientcore.ErrLost)
	s.client.Scan(0, &api.Scan{Filter: sim.Stream("new"), To: new(lost + 1), Backward: true}).Must()
}

func TestAnotherStreamsForgottenTrimMakesNoNewStreamMeetALoss(t *testing.T) {
	s := begin(t, sim.Config{Retention: 5 * time.Second})
	trim := s.client.Trim("other", s.client.Append("other", "trimmed").Must().Response.Offset+1).Must().Response.Offset
	s.RunUntil(time.Minute, func() bool { return s.Map().Shards[0].Horizon > record.Offset(trim) })
	s.keepLong("")
	s.Run(time.Second)
	s.save("kept")
	s.Run(time.Second)
	lost := s.client.Append(orders, "lost").Must().Response.Offset
	s.loseOffset(lost)
	before := func(stream string) *sim.Op {
		return s.client.Scan(0, &api.Scan{Filter: sim.Stream(stream), To: new(lost + 1), Backward: true})
	}
	s.expectError(before("other"), clientcore.ErrLost)
	before("new").Must()
}

func TestAReadMeetsALossInPlaceOfUnsureRecords(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("everywhere")
	survivor, _ := s.deposeWith(appendOnce("stranded"))
	s.NewGatewayOf(s.Writer(0)).Append(orders, "at the same offset").Must()
	s.rebuildFrom(survivor)

	page := s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders)}).Must().Response
	s.expectList(payloads(page.Entries), "everywhere")
	gap := s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), From: &page.Next})
	s.expectError(gap, clientcore.ErrLost)
	s.client.AppendIf(orders, gap.Response.Next, "after").Must()
	page = s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), From: &gap.Response.Next}).Must().Response
	s.expectList(payloads(page.Entries), "after")

	entries, _ := s.readPastLosses(orders, true)
	s.expectList(payloads(entries), "everywhere", "stranded", "after")
	s.expect(!entries[0].Unsure && entries[1].Unsure && !entries[2].Unsure, "a reader that asks for all gets %v", entries)
}

func TestABackwardReadDoesNotTakeAStreamOfUnsureEventsForANewOne(t *testing.T) {
	s := begin(t, sim.Config{})
	survivor, _ := s.deposeWith(appendOnce("stranded"))
	s.rebuildFrom(survivor)
	s.expectError(s.firstNewsBackward(orders), clientcore.ErrLost)
	s.firstNewsBackward("new").Must()
	s.client.Append("other", "after the loss").Must()
	s.expectError(s.firstNewsBackward(orders), clientcore.ErrLost)
}

// firstNewsBackward returns the first page of a backward read that fails, has an event or ends the read.
// A page that has passed other records, such as the first after a leap, stops short of a loss.
func (s *story) firstNewsBackward(stream string) *sim.Op {
	s.t.Helper()
	for to := (*uint64)(nil); ; {
		op := s.client.Scan(0, &api.Scan{Filter: sim.Stream(stream), To: to, Backward: true})
		op.Wait()
		page := op.Response
		if op.Err != nil || len(page.Entries) > 0 || page.Next <= page.Horizon {
			return op
		}
		s.expect(page.Next < page.End, "a page got nowhere: %v", page)
		info := s.Map().Shards[0]
		for _, used := range info.Skipped.Gaps(record.Range{From: record.Offset(page.Next), To: record.Offset(page.End)}) {
			s.expect(!info.LostOrUnsure().Overlaps(used), "a page passed a loss in silence: %v", page)
		}
		to = &page.Next
	}
}

func TestALookUpListsNoUnsureUpdate(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Register(billing, "older", time.Hour).Must()
	held := s.client.Write(claim("granted")).Must()
	update := &api.Instance{Service: billing, Instance: "lock", Incarnation: held.Renewal().Incarnation, Endpoint: "stranded"}
	survivor, _ := s.deposeWith(&api.Write{Name: billing, Update: update})
	s.rebuildFrom(survivor)

	s.expectList(s.client.Discover(billing), "older")
	s.expectError(s.client.Renew(held), clientcore.ErrNoLease)
}
