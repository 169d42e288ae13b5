package floor

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/frame"
)

// A heldLog's sync waits until the test lets it go.
type heldLog struct {
	ctx     context.Context
	written []byte
	syncing chan []byte // Gets all that has been written, when a sync begins.
	release chan error
}

func (l *heldLog) Write(p []byte) (int, error) {
	l.written = append(l.written, p...)
	return len(p), nil
}

func (l *heldLog) Sync() error {
	l.syncing <- bytes.Clone(l.written)
	select {
	case err := <-l.release:
		return err
	case <-l.ctx.Done():
		return l.ctx.Err()
	}
}

// A rig is three nodes, and a session with the first, which writes the only shard.
type rig struct {
	*testing.T
	logs    [copies]*heldLog
	ends    [copies]chan error
	session net.Conn
}

func startRig(t *testing.T) *rig {
	r, configs, addrs := &rig{T: t}, [copies]Config{}, make([]string, copies)
	for i := range configs {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		addrs[i], r.ends[i] = listener.Addr().String(), make(chan error, 1)
		r.logs[i] = &heldLog{ctx: t.Context(), syncing: make(chan []byte, 1), release: make(chan error)}
		configs[i] = Config{Addrs: addrs, Index: i, Listener: listener, Shards: 1, Log: r.logs[i]}
	}
	var nodes sync.WaitGroup
	t.Cleanup(nodes.Wait)
	for i, config := range configs {
		nodes.Go(func() { r.ends[i] <- Serve(t.Context(), config) })
	}
	var err error
	if r.session, err = net.Dial("tcp", addrs[0]); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { r.session.Close() })
	_, _ = io.WriteString(r.session, api.SessionPreamble) // A failure shows at the next write.
	return r
}

func (r *rig) send(request *api.Request) {
	if _, err := r.session.Write(frame.AppendMessage(nil, request)); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) receive() *api.Response {
	response := new(api.Response)
	payload, err := frame.Read(r.session, api.MaxResponseBytes)
	if err == nil {
		err = response.UnmarshalVT(payload)
	}
	if err != nil {
		r.Fatal(err)
	}
	return response
}

// appendUnsynced returns when all three copies have written an event, and are waiting in their syncs.
func (r *rig) appendUnsynced(id uint64) {
	event := []byte("the only event")
	r.send(&api.Request{Id: id, Write: &api.Write{Name: "orders", Events: [][]byte{event}}})
	for i, log := range r.logs {
		if written := <-log.syncing; !bytes.Contains(written, event) {
			r.Fatalf("node %d syncs %q", i, written)
		}
	}
}

// requireNoAnswer has the writer go through many rounds, each of which answers a ping and nothing else.
func (r *rig) requireNoAnswer(when string) {
	const pingID = 99
	for range 20 {
		r.send(&api.Request{Id: pingID, Ping: true})
		if response := r.receive(); response.Id != pingID {
			r.Fatalf("%s, the writer answered %v", when, response)
		}
		time.Sleep(roundGap)
	}
}

func TestAnAppendIsAcknowledgedOnlyWhenTwoCopiesAreSynced(t *testing.T) {
	for name, order := range map[string][2]int{"writer first": {0, 1}, "writer second": {2, 0}, "followers alone": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			r := startRig(t)
			r.appendUnsynced(7)
			r.requireNoAnswer("with no copy synced")
			r.logs[order[0]].release <- nil
			r.requireNoAnswer("with one copy synced")
			r.logs[order[1]].release <- nil
			if ack := r.receive(); ack.Id != 7 || ack.Code != api.Code_OK || ack.Offset != 0 || ack.Next != 1 {
				t.Errorf("with two copies synced, the writer answered %v", ack)
			}
		})
	}
}

func TestAFailedSyncStopsTheNodeAndIsNoCopy(t *testing.T) {
	r, broken := startRig(t), errors.New("the disk is broken")
	r.appendUnsynced(7)
	r.logs[1].release <- nil
	r.logs[0].release <- broken
	if err := <-r.ends[0]; !errors.Is(err, broken) {
		t.Errorf("the writer ended with %v", err)
	}
	if payload, err := frame.Read(r.session, api.MaxResponseBytes); err == nil {
		t.Errorf("the writer answered %q", payload)
	}
}
