package guard

import (
	"bytes"
	"compress/gzip"
	"context"
	"runtime"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
)

// takeEveryTurn stands for other callers that keep the node inflating until the test ends.
func takeEveryTurn(t *testing.T) {
	for range cap(inflating) {
		inflating <- struct{}{}
		t.Cleanup(func() { <-inflating })
	}
}

func awaitInflaters(t *testing.T, want int) {
	t.Helper()
	stacks := make([]byte, 8*megabyte)
	for end := time.Now().Add(20 * time.Second); ; time.Sleep(5 * time.Millisecond) {
		got := bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("inflate("))
		if got == want {
			return
		}
		if time.Now().After(end) {
			t.Fatalf("%d calls wait to be inflated, want %d", got, want)
		}
	}
}

func TestACancelledCallLeavesNoCompressedMessageBehind(t *testing.T) {
	takeEveryTurn(t)
	caller := api.NewTidelineClient(serve(t, New(true, Limits{}))())
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	name := strings.Repeat("x", megabyte)
	for range 5 {
		go caller.Read(ctx, &api.ReadRequest{After: name}, grpc.UseCompressor("gzip"))
		go caller.Watch(ctx, &api.WatchRequest{After: name}, grpc.UseCompressor("gzip"))
	}
	awaitInflaters(t, 10)
	cancel()
	awaitInflaters(t, 0)
}

func TestSmallCompressedCallsAndHealthChecksWaitForNoTurn(t *testing.T) {
	takeEveryTurn(t)
	conn := serve(t, New(true, Limits{}))()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := api.NewTidelineClient(conn).Read(ctx, &api.ReadRequest{After: "s"}, grpc.UseCompressor("gzip")); err != nil {
		t.Errorf("a small call gave %v", err)
	}
	// No more of it is inflated than a health check may have.
	_, err := healthpb.NewHealthClient(conn).Check(ctx, &healthpb.HealthCheckRequest{Service: strings.Repeat("x", 7*megabyte)}, grpc.UseCompressor("gzip"))
	if status.Code(err) != codes.InvalidArgument {
		t.Errorf("a large health check gave %.200v", err)
	}
}

func TestOneCallersCompressedMessagesLeaveTurnsForAnother(t *testing.T) {
	g := New(false, Limits{})
	greedy, other := g.tokenAccount(), g.tokenAccount()
	for range cap(greedy.inflating) {
		release, err := greedy.awaitTurnToInflate(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		defer release()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	message := mem.BufferSlice{mem.SliceBuffer(zipped(make([]byte, megabyte)))}
	for range 20 {
		go greedy.inflate(ctx, message, api.MaxRequestBytes)
	}
	awaitInflaters(t, 20)
	if plain, err := other.inflate(ctx, message, api.MaxRequestBytes); err != nil || len(plain) != megabyte {
		t.Errorf("the other got %d bytes, %v", len(plain), err)
	}
	cancel()
	awaitInflaters(t, 0)
}

// gRPC would inflate it at once, and keep it, uncharged, until the caller ended its side of the call.
func TestAUnaryCallIsNotInflatedUntilItsCallerHasEndedIt(t *testing.T) {
	g := New(true, Limits{})
	conn, before := serve(t, g)(), liveHeap()
	const calls = 20
	for range calls {
		call, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, api.Tideline_Read_FullMethodName, grpc.UseCompressor("gzip"))
		if err != nil {
			t.Fatal(err)
		}
		call.SendMsg(&api.ReadRequest{After: strings.Repeat("x", 3*megabyte)})
		call.Context() // The caller would otherwise keep the request, to send it again.
	}
	waitUntilUsed(t, &g.anyone.bytes, Calls, calls*CallBytes, calls*CallBytes)
	time.Sleep(time.Second) // Nothing tells that the node has done all that it will.
	if grown := liveHeap() - before; grown > calls*megabyte {
		t.Errorf("the node holds %d MiB for %d calls of a few kilobytes", grown/megabyte, calls)
	}
}

func liveHeap() int {
	runtime.GC()
	runtime.GC() // The second empties the pools.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func zipped(plain []byte) []byte {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	w.Write(plain)
	w.Close()
	return b.Bytes()
}
