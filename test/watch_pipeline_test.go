package test

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
)

func startOf(id uint64, stream string, credit uint32) *api.WatchManyRequest_Change {
	watch := &api.WatchRequest{Source: &api.WatchRequest_Stream{Stream: stream}, Since: "oldest"}
	return &api.WatchManyRequest_Change{Id: id, Start: watch, Credit: credit}
}

// A watchTally is what a call of WatchPipeline has delivered.
type watchTally struct {
	t        *testing.T
	call     api.Tideline_WatchPipelineClient
	messages int
	appended map[uint64]int
	costs    map[uint64]uint32
	ends     map[uint64]codes.Code
}

func tally(t *testing.T, call api.Tideline_WatchPipelineClient) *watchTally {
	return &watchTally{t: t, call: call, appended: map[uint64]int{}, costs: map[uint64]uint32{}, ends: map[uint64]codes.Code{}}
}

func (w *watchTally) send(changes ...*api.WatchManyRequest_Change) {
	check(w.t, w.call.Send(&api.WatchManyRequest{Changes: changes}))
}

// readUntil wants each watch's events to begin with their number, modulo 256.
func (w *watchTally) readUntil(done func() bool) {
	w.t.Helper()
	for ; !done(); w.messages++ {
		message, err := w.call.Recv()
		check(w.t, err)
		for _, part := range message.Parts {
			w.costs[part.Id] += part.Cost
			w.ends[part.Id] = codes.Code(part.Code)
			for _, e := range part.Events {
				if e.Type != api.Event_APPENDED {
					continue
				}
				if e.Data[0] != byte(w.appended[part.Id]) {
					w.t.Fatalf("event %d of watch %d is number %d", w.appended[part.Id], part.Id, e.Data[0])
				}
				w.appended[part.Id]++
			}
		}
	}
}

func TestTheWatchesOfAPipelineShareMessagesButNeitherCreditNorEnds(t *testing.T) {
	t.Parallel()
	const events, size, little = 1000, 3000, 10_000 // Enough for a watch to widen its buffer halfway.
	c := startCluster(t, localcluster.Config{})
	service := api.NewTidelineClient(dialGRPC(t, c.Node(0)))
	request := &api.AppendRequest{Stream: "s"}
	for i := range events {
		request.Events = append(request.Events, append([]byte{byte(i)}, make([]byte, size)...))
	}
	check(t, errOf(service.Append(deadline(t), request)))
	call, err := service.WatchPipeline(deadline(t))
	check(t, err)
	w := tally(t, call)

	w.send(startOf(1, "s", little), startOf(2, "s", 1<<30), startOf(3, "a bad name", little))
	w.readUntil(func() bool { return w.appended[2] == events && w.costs[1] >= little && w.ends[3] != codes.OK })
	if w.costs[1] > little+2*size || w.ends[3] != codes.InvalidArgument || w.messages > events/2 {
		t.Errorf("in %d messages, a credit of %d has brought %d, and a bad name %v", w.messages, little, w.costs[1], w.ends[3])
	}

	w.send(&api.WatchManyRequest_Change{Id: 2, Stop: true}, &api.WatchManyRequest_Change{Id: 1, Credit: 1 << 30})
	w.readUntil(func() bool { return w.appended[1] == events })

	w.send(startOf(1, "s", little))
	for err == nil {
		_, err = call.Recv()
	}
	expectCode(t, err, codes.InvalidArgument)
}

func TestAStandbySaysWhenTheCallersNodeFallsSilentOrHasFarMoreCallers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	service := api.NewTidelineClient(dialGRPC(t, c.Node(0)))
	ask := func(request *api.StandbyRequest) (api.Tideline_StandbyClient, bool) {
		call, err := service.Standby(deadline(t))
		check(t, err)
		check(t, call.Send(request))
		first, err := call.Recv()
		check(t, err)
		return call, first.TakeOver
	}
	for _, request := range []*api.StandbyRequest{{Node: c.Node(1).Addr, Callers: 1}, {Node: c.Node(0).Addr, Callers: 100}, {Node: "stranger:1", Callers: 100}} {
		if _, comes := ask(request); comes {
			t.Errorf("it takes over for %v", request)
		}
	}
	for comes := false; !comes; { // It waits until the node reaches every shard.
		_, comes = ask(&api.StandbyRequest{Node: c.Node(1).Addr, Callers: 2})
	}

	// Only a change counts, and on a busy machine the node may be taken for silent already.
	call, _ := ask(&api.StandbyRequest{Node: c.Node(1).Addr})
	told := make(chan bool, 1)
	go func() {
		next, _ := call.Recv()
		told <- next.GetTakeOver()
	}()
	for len(told) == 0 {
		c.Node(1).Pause()
		time.Sleep(time.Second)
		c.Node(1).Resume()
		time.Sleep(time.Second / 2)
	}
	if !<-told {
		t.Error("the call has ended without take_over")
	}
}
