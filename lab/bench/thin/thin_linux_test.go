package thin

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/frame"
)

// A rig is a client of one shard, whose node the test plays.
type rig struct {
	*testing.T
	listener net.Listener
	node     net.Conn
	client   *Client
	calls    chan func()
	outcomes chan error
}

func startRig(t *testing.T, timeout time.Duration) *rig {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	r := &rig{T: t, listener: listener, calls: make(chan func(), 16), outcomes: make(chan error, 16)}
	loop, err := NewLoop(t.Context(), Config{
		Addrs: []string{listener.Addr().String()}, Shards: 1, Timeout: timeout, Post: func(call func()) { r.calls <- call },
		Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	r.client = loop.NewClient()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer loop.Close()
		for t.Context().Err() == nil {
			select {
			case call := <-r.calls:
				call()
			case <-time.After(time.Millisecond):
			}
			loop.Exchange()
		}
	}()
	t.Cleanup(func() { <-ended; listener.Close(); r.node.Close() })
	r.accept()
	return r
}

func (r *rig) accept() {
	var err error
	if r.node, err = r.listener.Accept(); err == nil {
		_, err = io.ReadFull(r.node, make([]byte, len(api.SessionPreamble)))
	}
	if err != nil {
		r.Fatal(err)
	}
	r.answer(&api.Response{Id: r.receive().Id, Routes: &api.Routes{
		Nodes: []string{r.listener.Addr().String()}, Shards: []*api.Route{{Epoch: 1, Replicas: []uint32{0}}},
	}})
}

func (r *rig) receive() *api.Request {
	request := new(api.Request)
	payload, err := frame.Read(r.node, api.MaxRequestBytes)
	if err == nil {
		err = request.UnmarshalVT(payload)
	}
	if err != nil {
		r.Fatal(err)
	}
	return request
}

func (r *rig) answer(response *api.Response) {
	if _, err := r.node.Write(frame.AppendMessage(nil, response)); err != nil {
		r.Fatal(err)
	}
}

const eventCost = api.WriteOverhead + len("event")

func (r *rig) append() {
	r.calls <- func() {
		r.client.Append("orders", []byte("event"), func(_ *api.Response, err error) { r.outcomes <- err })
	}
}

// expectWrite returns the id of the next request, which must be this write.
func (r *rig) expectWrite(sequence, floor, after uint64) uint64 {
	r.Helper()
	request := r.receive()
	if w := request.Write; w.GetSequence() != sequence || w.Floor != floor || w.After != after || string(w.Events[0]) != "event" {
		r.Fatalf("got %v, want sequence %d with floor %d, after %d", request, sequence, floor, after)
	}
	return request.Id
}

func (r *rig) expectWant(least int) uint64 {
	r.Helper()
	request := r.receive()
	if request.Want.GetLeast() != uint32(least) {
		r.Fatalf("got %v, want a Want for at least %d", request, least)
	}
	return request.Id
}

func TestARationedClientSendsOnlyWhatItHasCreditFor(t *testing.T) {
	r := startRig(t, time.Hour)
	r.append()
	busy := r.expectWrite(1, 1, 0)
	r.answer(&api.Response{RationedBy: r.listener.Addr().String()})
	r.answer(&api.Response{Id: busy, Code: api.Code_BUSY})
	want := r.expectWant(eventCost)
	r.append()
	r.append()

	r.answer(&api.Response{Id: want, Granted: new(uint32(eventCost + 10))})
	r.expectWrite(1, 1, 0)
	r.answer(&api.Response{Id: r.expectWant(eventCost - 10)}) // Without a grant, the rationing is over.
	r.expectWrite(2, 1, 1)
	r.expectWrite(3, 1, 2)
}

func TestUnansweredWritesAreSentAgainInOrderOnANewConnection(t *testing.T) {
	r := startRig(t, time.Hour)
	for range 3 {
		r.append()
	}
	r.answer(&api.Response{Id: r.expectWrite(1, 1, 0)})
	if err := <-r.outcomes; err != nil {
		t.Fatal(err)
	}
	r.receive()
	r.receive()
	r.node.Close()

	r.accept()
	second := r.expectWrite(2, 2, 0)
	r.expectWrite(3, 2, 2)
	// The first attempt may have been stored, so another could store it twice.
	r.answer(&api.Response{Id: second, Code: api.Code_FORGOTTEN})
	if err, ok := errors.AsType[*Error](<-r.outcomes); !ok || err.Code != api.Code_FORGOTTEN {
		t.Errorf("a forgotten write ended with %v", err)
	}
}

func TestARequestWithoutAnAnswerEnds(t *testing.T) {
	r := startRig(t, time.Millisecond)
	r.append()
	if err := <-r.outcomes; !errors.Is(err, ErrTimeout) {
		t.Errorf("got %v", err)
	}
}
