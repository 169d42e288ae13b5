package stories

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories the survivor of a recovery has a change of state that the lost nodes had dropped.

func TestARecoveryErasesNoStreamByADeletionThatWasRefused(t *testing.T) {
	s := begin(t, sim.Config{PackRecords: 3})
	last := s.client.Append(orders, "everywhere").Must().Response.Offset + 1
	survivor, _ := s.deposeWith(&api.Write{Name: orders, IfNext: &last, Command: &api.Command{Operation: api.OpDeleteStream}})
	majority := s.NewGatewayOf(s.Writer(0))
	majority.Append(orders, "came first").Must()
	s.expectError(majority.Delete(orders, &last), clientcore.ErrRefused, clientcore.ErrConflict)
	s.rebuildFrom(survivor)

	s.Run(time.Minute) // A purge would be over.
	s.replaceEveryDisk()
	entries, _ := s.readPastLosses(orders, false)
	s.expectList(payloads(entries), "everywhere")
	entries, _ = s.readPastLosses(orders, true)
	s.expectList(payloads(entries), "everywhere", "")
	s.expect(entries[1].Kind == api.Entry_DELETED && entries[1].Unsure, "the refused deletion is %v", entries[1])
	s.client.Delete(orders, nil).Must()
	s.untilPurged(orders, 1)
}

func TestAnUnsureTrimOrDeletionRemovesNothing(t *testing.T) {
	for name, command := range map[string]*api.Command{
		"a deletion": {Operation: api.OpDeleteStream},
		"a trim":     {Operation: api.OpTrimStream, Args: binary.AppendUvarint(nil, 1)},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{PackRecords: 3})
			s.save("first", "second")
			survivor, _ := s.deposeWith(&api.Write{Name: orders, Command: command})
			s.expectList(s.client.Read(orders), "first", "second")
			s.rebuildFrom(survivor)

			s.Run(time.Minute) // A purge would be over.
			s.replaceEveryDisk()
			entries, _ := s.readPastLosses(orders, false)
			s.expectList(payloads(entries), "first", "second")
			s.confirmRecovery()
			s.expectList(s.client.Streams(0, ""), orders)
		})
	}
}

// The survivor has answered its own seal before the rebuild, when it had no cause to read its checkpoint's epoch.
func TestATrimThatTheSurvivorsCheckpointHasObeyedIsNotCalledUnsure(t *testing.T) {
	config := sim.Config{Nodes: 4}
	config.Tuning.CheckpointBytes = 1
	s := begin(t, config)
	s.save("first", "second")
	s.Run(time.Second)
	survivor, second, third := s.cast()
	votes := func(n *sim.Node) bool {
		member, _ := s.Map().MemberAt(n.Addr)
		return member.Voter
	}
	for !votes(second) || !votes(third) {
		survivor, second, third = second, third, survivor
	}
	s.Drop(func(m sim.Message) bool { // The map learns of no more commits.
		m.Raft = nil
		return false
	})
	s.save("summary")
	trim := record.Offset(s.client.Trim(orders, 2).Must().Response.Offset)
	for range 20 {
		s.appendKilobyte("filler").Must()
	}
	s.Run(time.Second)
	s.expect(s.Map().Shards[0].Committed() <= trim, "the map knows that the trim is committed")
	survivor.Crash()
	s.WaiveLost()
	replaceDisks(second, third)
	survivor.Start()
	s.Heal()
	s.untilSaid(noQuorum)
	// The other member is the first to answer the rebuild, and no new one is awaited.
	survivor.SlowDisk(50 * time.Millisecond)
	second.Crash()
	third.Crash()
	s.Run(time.Second)
	s.recover(second, third)
	survivor.ResumeDisk()
	s.startAll()
	s.Settle()

	unsure := s.Map().Shards[0].Unsure
	s.expect(!unsure.Has(trim), "the trim at %d is among the unsure records %v", trim, unsure)
	s.expectList(payloads(s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders)}).Must().Response.Entries), "summary")
}

func TestATrimInACheckpointOfAForgottenEpochIsEitherSureOrVoid(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("first", "second")
	s.Run(timing.CheckpointAfter + 5*time.Second)
	survivor, _ := s.deposeWith()
	s.Heal()
	s.Drop(all(to(survivor), func(m sim.Message) bool {
		m.Raft = nil
		return false
	}))
	trim := record.Offset(s.NewGatewayOf(s.Writer(0)).Trim(orders, 1).Must().Response.Offset)
	s.Run(timing.CheckpointAfter + 5*time.Second)
	survivor.Crash()
	s.WaiveLost()
	replaceDisks(s.Others(survivor)...)
	survivor.Start()
	s.Heal()
	s.untilSaid(noQuorum)
	s.recover()
	s.Settle()

	page := s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders)}).Must().Response
	kept := payloads(page.Entries)
	s.expect(len(kept) == 2 || !s.Map().Shards[0].Unsure.Has(trim), "an unsure trim has left only %q", kept)
}

func TestARevisionTakesNoUnsureValueForTheOneThatItNames(t *testing.T) {
	put := func(value string, replaces uint64) *api.Write {
		return &api.Write{Name: "owner", Cursor: []byte(value), Revision: &replaces}
	}
	s := begin(t, sim.Config{})
	survivor, _ := s.deposeWith(put("stranded", 0))
	own := s.NewGatewayOf(s.Writer(0)).Write(put("at the same offset", 0)).Must().Response.Offset + 1
	s.rebuildFrom(survivor)
	s.confirmRecovery()

	s.expectError(s.client.Write(put("misled", own)), clientcore.ErrRefused, clientcore.ErrConflict)
	read := s.client.Lookup(0, &api.Filter{Kind: api.Filter_CURSOR, Name: "owner"}, 0).Must().Response
	s.Writer(0).Crash()
	next := s.client.Write(put("aware", read.Revision)).Must().Response.Offset + 1
	s.expect(own < read.Revision && read.Revision < next, "the revisions were %d, %d and %d", own, read.Revision, next)
}

// The trim asks for less than the deletion before it, and so its record repeats the deletion's start.
func TestAnUnsureTrimDoesNotApplyTheRefusedDeletionBeforeIt(t *testing.T) {
	s := begin(t, sim.Config{PackRecords: 3})
	first := s.client.Append(orders, "first").Must().Response.Offset + 1
	last := s.client.Append(orders, "kept").Must().Response.Offset + 1
	survivor, _ := s.deposeWith(
		&api.Write{Name: orders, IfNext: &last, Command: &api.Command{Operation: api.OpDeleteStream}},
		&api.Write{Name: orders, Command: &api.Command{Operation: api.OpTrimStream, Args: binary.AppendUvarint(nil, first)}})
	s.rebuildFrom(survivor)

	s.Run(time.Minute) // A purge would be over.
	page := s.Dial(s.Writer(0)).Send(&api.Request{Scan: &api.Scan{Filter: sim.Stream(orders)}}).Wait()
	s.expectList(payloads(page.Entries), "first", "kept")
}

// recoverWithRefusedDeletion leaves orders with one committed event, and then an unsure deletion that had a condition.
func (s *story) recoverWithRefusedDeletion() {
	last := s.client.Append(orders, "everywhere").Must().Response.Offset + 1
	survivor, _ := s.deposeWith(&api.Write{Name: orders, IfNext: &last, Command: &api.Command{Operation: api.OpDeleteStream}})
	s.rebuildFrom(survivor)
}

func TestAStreamWhoseDeletionWasRefusedIsListedAfterARecovery(t *testing.T) {
	s := begin(t, sim.Config{PackRecords: 3})
	s.recoverWithRefusedDeletion()
	s.confirmRecovery()
	args, _ := (&api.ListStreamsRequest{Limit: 10}).MarshalVT()
	lookup := &api.Lookup{Filter: &api.Filter{}, Command: &api.Command{Operation: api.OpListStreams, Args: args}}
	var page api.ListStreamsResponse
	answer := s.Dial(s.Writer(0)).Send(&api.Request{Lookup: lookup}).Wait()
	err := page.UnmarshalVT(answer.Result)
	s.expect(err == nil && len(page.Streams) == 1 && page.Streams[0].Stream == orders, "the list is %v, in %v", page.Streams, answer)
	s.expect(page.Streams[0].Unsure, "the stream has no mark")
	s.NewGatewayOf(s.Writer(0)).AppendIf(orders, page.Streams[0].Offset+1, "next").Must()
}

func TestAListingPassesOffNoUnsureEventAsAStreamsLast(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("everywhere")
	sure := s.client.Append("sure", "everywhere").Must().Response.Offset
	survivor, _ := s.deposeWith(&api.Write{Name: orders, Events: [][]byte{[]byte("doubtful")}}, &api.Write{Name: "ghost", Events: [][]byte{[]byte("doubtful")}})
	s.rebuildFrom(survivor)
	s.confirmRecovery()
	args, _ := (&api.ListStreamsRequest{Limit: 10}).MarshalVT()
	lookup := &api.Lookup{Filter: &api.Filter{}, Command: &api.Command{Operation: api.OpListStreams, Args: args}}
	var page api.ListStreamsResponse
	err := page.UnmarshalVT(s.Dial(s.Writer(0)).Send(&api.Request{Lookup: lookup}).Wait().Result)
	s.expect(err == nil && len(page.Streams) == 3, "the list is %v", page.Streams)
	for _, listed := range page.Streams {
		isSure := listed.Stream == "sure"
		s.expect(listed.Unsure != isSure && (listed.TimeMs != 0) == isSure && (listed.Offset == sure) == isSure, "the list has %v", listed)
		s.NewGatewayOf(s.Writer(0)).AppendIf(listed.Stream, listed.Offset+1, "next").Must()
	}
}

// A restore leaves out every event that is below such a floor.
func TestABackupTakesNoFloorFromADeletionThatWasRefused(t *testing.T) {
	s := begin(t, sim.Config{PackRecords: 3})
	s.recoverWithRefusedDeletion()
	scan := &api.Scan{Filter: &api.Filter{Kind: api.Filter_SHARD}, IncludeUnsure: true, SkipTrimmed: true, KnowsHeaders: true}
	page := s.Dial(s.Writer(0)).Send(&api.Request{Scan: scan}).Wait()
	s.expect(len(page.Entries) == 2, "the page should have the event and the deletion: %v", page)
	for _, floor := range page.Floors {
		s.expect(floor.Offset == 0, "the backup is told that events are gone: %v", floor)
	}
}

// changeGroupUnsurely makes a group, and has only a deposed writer log some operations that start it elsewhere.
// It returns the group's definitions from before them and from after a recovery.
func (s *story) changeGroupUnsurely(from, to []uint64, operations ...string) (before, after *api.GroupDefinition) {
	before = s.client.DefineGroup(api.OpCreateGroup, &api.GroupDefinition{Name: "mailers", Streams: orders, Start: from})
	var writes []*api.Write
	for _, operation := range operations {
		change := &api.GroupDefinition{Name: before.Name, Streams: orders, Start: to}
		if operation != api.OpCreateGroup {
			change.Generation = before.Generation
		}
		args, _ := change.MarshalVT()
		writes = append(writes, &api.Write{Name: before.Name, Command: &api.Command{Operation: operation, Args: args}})
	}
	survivor, _ := s.deposeWith(writes...)
	s.rebuildFrom(survivor)
	s.confirmRecovery()
	after = new(api.GroupDefinition)
	answer := s.client.LookupWith(0, &api.Lookup{Filter: &api.Filter{Name: before.Name}, Command: &api.Command{Operation: api.OpGetGroup}}).Must().Response
	s.expect(after.UnmarshalVT(answer.Result) == nil && after.Generation != 0, "the group is gone")
	s.client.DefineGroup(api.OpDeleteGroup, &api.GroupDefinition{Name: after.Name, Streams: orders, Generation: after.Generation})
	return before, after
}

func TestAnUnsureDeletionLeavesAGroupAsItWas(t *testing.T) {
	s := begin(t, sim.Config{})
	before, after := s.changeGroupUnsurely([]uint64{0}, nil, api.OpDeleteGroup)
	s.expect(after.Generation == before.Generation && after.Start[0] == 0, "the group is %v", after)
}

func TestAnUnsureResetBeginsAGroupAtTheEarlierOfItsStarts(t *testing.T) {
	for name, operations := range map[string][]string{"a reset": {api.OpResetGroup}, "a new start": {api.OpDeleteGroup, api.OpCreateGroup}} {
		for _, way := range []string{"forwards", "backwards", "to the oldest"} {
			t.Run(name+" "+way, func(t *testing.T) {
				s := begin(t, sim.Config{})
				early := []uint64{s.client.Append(orders, "backlog").Must().Response.Offset}
				from, to := []uint64{early[0] + 1}, early
				switch way {
				case "forwards":
					from, to = to, from
				case "to the oldest":
					to, early = nil, nil
				}
				before, after := s.changeGroupUnsurely(from, to, operations...)
				s.expect(after.Generation > before.Generation && slices.Equal(after.Start, early), "the group is %v, and should begin anew at %v", after, early)
			})
		}
	}
}

func TestAnUnsureRemovalLowersNoFence(t *testing.T) {
	change := func(stream string, token uint64, remove bool) *api.Write {
		return &api.Write{Name: stream, Fence: &api.Fence{Lock: "job", Token: token}, FenceChange: &api.FenceChange{Remove: remove}}
	}
	s := begin(t, sim.Config{})
	streams := []string{"removed", "lowered", "raised"}
	for _, stream := range streams {
		s.client.Write(change(stream, 50, false)).Must()
	}
	survivor, epoch := s.Writer(0), s.Epoch(0)
	caller := s.NewGatewayOf(survivor)
	s.Run(50 * time.Millisecond)
	s.Isolate(survivor)
	for _, w := range []*api.Write{change("removed", 50, true), change("lowered", 50, true), change("lowered", 10, false), change("raised", 70, false)} {
		caller.WriteAsIs(w) // Otherwise a removal would be overtaken, and need a second attempt.
	}
	s.untilClosed(epoch)
	s.rebuildFrom(survivor)
	s.confirmRecovery()
	for i, token := range []uint64{50, 50, 70} {
		stream := streams[i]
		s.expectError(s.client.Write(change(stream, token-1, false)), clientcore.ErrFenced)
		s.client.Write(change(stream, token, true)).Must()
	}
}
