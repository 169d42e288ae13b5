package backup

import (
	"cmp"
	"fmt"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/history"
)

const farEvents, farEventBytes = 40_000, 1000

// A farNode has one shard with the events of one stream. It answers each read after a delay, as it then finds the log.
type farNode struct {
	answers chan *api.Response
	closed  chan struct{}
	delay   func(*api.Scan) time.Duration

	mu sync.Mutex
	// The events below goneBelow have been purged, or have aged out if that isFloor. Only the last leaves a stub.
	goneBelow uint64
	isFloor   bool
	// backups has the ids of the cuts so far.
	backups map[uint64]bool
	// leap, unless it is 0, is how many offsets lie between the first half of the events and the second. As in 0.4.0, no cut names them.
	leap uint64
}

func (n *farNode) Send(r *api.Request) {
	answer := &api.Response{Id: r.Id}
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case r.Admin != nil:
		answer.Namespaces = new(api.NamespaceTable)
	case r.Hello != nil:
		answer.Routes = &api.Routes{Cluster: 1, Version: 1, ShardCount: 1, Nodes: []string{"node:1"}, Shards: []*api.Route{{Epoch: 1, Replicas: []uint32{0}}}}
	case r.Lookup != nil:
		var cut api.Cut
		if r.Lookup.Command.GetOperation() == api.OpBeginCut && cut.UnmarshalVT(r.Lookup.Command.Args) == nil {
			n.backups[cut.Backup] = true
		}
		answerCut(answer)
		if answer.Offset = farEvents + n.leap; n.leap > 0 {
			answer.Void = nil
		}
	case r.Scan != nil:
		time.AfterFunc(n.delay(r.Scan), func() { n.answers <- n.read(answer, r.Scan) })
		return
	}
	n.answers <- answer
}

func (n *farNode) read(answer *api.Response, scan *api.Scan) *api.Response {
	n.mu.Lock()
	defer n.mu.Unlock()
	answer.End, answer.Next = farEvents+n.leap, scan.GetFrom()+1
	if scan.To != nil {
		answer.Next = min(*scan.To, scan.GetFrom()+history.PageBytes/farEventBytes)
	}
	switch from, landing := scan.GetFrom(), farEvents/2+n.leap; {
	case n.leap == 0 || from >= landing:
	case from < farEvents/2:
		answer.Next = min(answer.Next, farEvents/2)
	case from == farEvents/2:
		answer.Next = min(landing, cmp.Or(scan.GetTo(), landing))
		return answer
	default:
		answer.Code, answer.Next, answer.LossAccepted = api.Code_LOST, landing, true
		return answer
	}
	answer.Floors = []*api.BackupPart_Floor{{IsPrefix: true}}
	if n.isFloor {
		answer.Floors = append(answer.Floors, &api.BackupPart_Floor{IsPrefix: true, Name: "s", Offset: n.goneBelow})
	}
	for offset := scan.GetFrom(); offset < answer.Next; offset++ {
		if offset+1 == n.goneBelow {
			answer.Floors = append(answer.Floors, &api.BackupPart_Floor{Name: "s", Offset: n.goneBelow})
		}
		if offset < n.goneBelow {
			answer.ThinnedBelow = offset + 1
		} else {
			answer.Entries = append(answer.Entries, &api.Entry{Kind: api.Entry_EVENT, Name: "s", Offset: offset, Data: make([]byte, farEventBytes)})
		}
	}
	return answer
}

func (n *farNode) Receive() ([]*api.Response, error) {
	select {
	case answer := <-n.answers:
		return []*api.Response{answer}, nil
	case <-n.closed:
		return nil, io.EOF
	}
}

func (n *farNode) Close() { close(n.closed) }

// backUp returns the offsets that a restore would take.
func (n *farNode) backUp(t *testing.T) (offsets []uint64, _ *Contents) {
	n.answers, n.closed, n.backups = make(chan *api.Response, 1024), make(chan struct{}), map[uint64]bool{}
	c, err := client.NewLocal(client.Config{Addrs: []string{"node:1"}}, func() clientcore.LocalConn { return n })
	check(t, err)
	defer c.Close()
	contents := new(Contents)
	var events []*api.Event
	check(t, Take(t.Context(), c, ReadAhead, func(part *api.BackupPart) error {
		events = append(events, part.GetPage().GetEvents()...)
		return contents.add(part)
	}))
	for _, e := range events {
		if !contents.isVoid(0, e) {
			offsets = append(offsets, e.Offset)
		}
	}
	return offsets, contents
}

// expectFrom wants every offset from the first on, once and in order.
func expectFrom(t *testing.T, offsets []uint64, first uint64) {
	t.Helper()
	for i, offset := range offsets {
		if offset != first+uint64(i) {
			t.Fatalf("the backup has offset %d in place of %d", offset, first+uint64(i))
		}
	}
	if len(offsets) != int(farEvents-first) {
		t.Errorf("the backup has %d events, want %d", len(offsets), farEvents-first)
	}
}

func TestABackupDoesNotWaitARoundTripForEachPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 30 * time.Millisecond
		began := time.Now()
		offsets, _ := (&farNode{delay: func(*api.Scan) time.Duration { return roundTrip }}).backUp(t)
		expectFrom(t, offsets, 0)
		if trips, pages := int(time.Since(began)/roundTrip), farEvents*farEventBytes/history.PageBytes; trips > pages/5 {
			t.Errorf("%d pages took %d round trips", pages, trips)
		}
	})
}

func TestABackupOverASlowLinkAsksForNoMoreThanArrivesInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perPage = 400 * time.Millisecond
		var free time.Time
		var longest time.Duration
		offsets, _ := (&farNode{delay: func(*api.Scan) time.Duration {
			wait := max(time.Until(free), 0) + perPage
			free, longest = time.Now().Add(wait), max(longest, wait)
			return wait
		}}).backUp(t)
		if expectFrom(t, offsets, 0); longest > 3*slowRead {
			t.Errorf("a read queued for %v", longest)
		}
	})
}

// overtakenRead has one read in the middle of the log wait until later ones have been answered. Their events then go.
func overtakenRead(isFloor bool) *farNode {
	n := &farNode{isFloor: isFloor}
	held := false
	n.delay = func(scan *api.Scan) time.Duration {
		if held || scan.GetFrom() < farEvents/2 {
			return time.Millisecond
		}
		held = true
		time.AfterFunc(5*time.Millisecond, func() {
			n.mu.Lock()
			defer n.mu.Unlock()
			n.goneBelow = scan.GetTo() + 500
		})
		return 10 * time.Millisecond
	}
	return n
}

func TestEventsThatAgeOutBetweenReadsAheadLeaveNoHoleInAStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := overtakenRead(true)
		offsets, contents := node.backUp(t)
		if expectFrom(t, offsets, node.goneBelow); contents.Overtaken != 1 {
			t.Error("the backup passes for complete")
		}
	})
}

func TestHolesAmongReadsAheadLeadToALaterMoment(t *testing.T) {
	for moments, node := range map[int]*farNode{1: {delay: func(*api.Scan) time.Duration { return 0 }}, 2: overtakenRead(false)} {
		t.Run(fmt.Sprint(moments), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if node.backUp(t); len(node.backups) != moments {
					t.Errorf("the backup had %d moments", len(node.backups))
				}
			})
		})
	}
}

func TestABackupInventsNoLossInALeapThatTheWriterDoesNotName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &farNode{leap: 1e14, delay: func(*api.Scan) time.Duration { return time.Millisecond }}
		offsets, contents := n.backUp(t)
		for i := farEvents / 2; i < len(offsets); i++ {
			offsets[i] -= n.leap
		}
		if expectFrom(t, offsets, 0); contents.Losses > 0 {
			t.Errorf("the backup has %d losses", contents.Losses)
		}
	})
}
