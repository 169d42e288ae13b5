package guard

import (
	"bytes"
	"context"
	"encoding/binary"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
)

// messageReader is the part of gRPC's transport stream that reads one message.
//
// A pipeline waits for its next message all the time, so Conn.ExpectRequest would charge
// it for whatever else its connection receives. And gRPC's own RecvMsg buffers a message
// of any allowed size before it tells us anything. Reading the message's header ourselves
// lets us charge exactly its length, before its body is taken in.
type messageReader interface {
	ReadMessageHeader(header []byte) error
	Read(n int) (mem.BufferSlice, error)
}

// A pipelineStream checks the rights of each message on a call that carries many. The
// handler charges the requests in them, through InFlight.
type pipelineStream struct {
	*checkedStream
	reader messageReader
	codec  codec
}

func newPipelineStream(s *checkedStream) pipelineStream {
	s.call.arrived()
	return pipelineStream{s, grpc.ServerTransportStreamFromContext(s.ctx).(messageReader), newCodec()}
}

func (s pipelineStream) RecvMsg(request any) error {
	var header [messageHeaderBytes]byte
	if err := s.reader.ReadMessageHeader(header[:]); err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(header[1:])
	if size > api.MaxRequestBytes {
		return status.Errorf(codes.ResourceExhausted, "a message of %d bytes is over the limit of %d", size, api.MaxRequestBytes)
	}
	if size > freeBytes {
		release, err := s.call.pass.HoldRequest(request, int(size), s.call.evict)
		if err != nil {
			return err
		}
		defer release()
		timeout := time.AfterFunc(RequestTimeout, func() { s.call.cancel(context.DeadlineExceeded) })
		defer timeout.Stop()
	}
	data, err := s.reader.Read(int(size))
	if err != nil {
		return err
	}
	defer data.Free()
	if compressed := header[0] != 0; compressed { // gRPC has refused any encoding but gzip.
		plain, err := inflate(bytes.NewReader(data.Materialize()), api.MaxRequestBytes)
		if err != nil {
			return status.Errorf(codes.InvalidArgument, "decompressing a message: %v", err)
		}
		if len(plain) > api.MaxRequestBytes {
			return status.Errorf(codes.ResourceExhausted, "a decompressed message is over the limit of %d bytes", api.MaxRequestBytes)
		}
		release, err := s.call.pass.HoldRequest(request, len(plain), s.call.evict)
		if err != nil {
			return err
		}
		defer release()
		data = mem.BufferSlice{mem.SliceBuffer(plain)}
	}
	if err := s.codec.Unmarshal(data, request); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	if err := checkDecoded(request); err != nil {
		return err
	}
	return s.call.pass.Allow(s.call.kind, request)
}

// InFlight charges the caller of one gRPC call for the many appends in it. Those can
// outlast the call, so each is given back by itself.
type InFlight struct{ hold *Reservation }

// NewInFlight takes the context of the call.
func NewInFlight(ctx context.Context) InFlight {
	c := callOf(ctx)
	return InFlight{c.pass.newRequestReservation(new(api.AppendRequest), c.evict)}
}

// Take charges a request's bytes, or returns an error with a gRPC code.
func (f InFlight) Take(bytes int) error {
	if !f.hold.Take(bytes) {
		return errTooManyBytes
	}
	return nil
}

// Give gives back what was taken.
func (f InFlight) Give(bytes int) { f.hold.Give(bytes) }
