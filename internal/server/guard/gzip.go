package guard

import (
	"compress/gzip"
	"context"
	"io"
	"sync"

	"google.golang.org/grpc/codes"
	_ "google.golang.org/grpc/encoding/gzip" // gRPC refuses an encoding that it doesn't know. It inflates nothing itself: see Server.
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

// A few kilobytes can become megabytes before they can be charged, so large messages take turns at being inflated.
// One account has only some of the turns, and no more places than that in the queue for them.
const inflatedAtOnce, inflatedAtOnceForAccount = 4, 2

// inflating has a token for each turn that is taken.
var inflating = make(chan struct{}, inflatedAtOnce)

// inflate decompresses a message that has arrived in full, and that stays charged while it waits.
// It stops one byte beyond the limit. Its errors have gRPC codes.
func (a *Account) inflate(ctx context.Context, compressed mem.BufferSlice, limit int) ([]byte, error) {
	// What a call has paid for takes no turn, so a renewal waits behind nothing.
	if compressed.Len() <= freeBytes {
		plain, err := gunzip(compressed, min(limit, freeBytes))
		if err != nil || len(plain) <= freeBytes {
			return plain, err
		}
	}
	release, err := a.awaitTurnToInflate(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	return gunzip(compressed, limit)
}

func (a *Account) awaitTurnToInflate(ctx context.Context) (release func(), err error) {
	select {
	case a.inflating <- struct{}{}:
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	select {
	case inflating <- struct{}{}:
	case <-ctx.Done():
		<-a.inflating
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	return func() {
		<-inflating
		<-a.inflating
	}, nil
}

// gzipReaders spares each message about 40 KiB of garbage.
var gzipReaders = sync.Pool{New: func() any { return new(gzip.Reader) }}

func gunzip(compressed mem.BufferSlice, limit int) (plain []byte, err error) {
	source := compressed.Reader()
	defer source.Close()
	r := gzipReaders.Get().(*gzip.Reader)
	defer gzipReaders.Put(r)
	if err = r.Reset(source); err == nil {
		plain, err = io.ReadAll(io.LimitReader(r, int64(limit)+1))
	}
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "decompressing a message: %v", err)
	}
	return plain, nil
}
