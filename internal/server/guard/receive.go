package guard

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
)

// messageReader is the part of gRPC's transport stream that reads one message.
//
// A pipeline waits for its next message all the time, so Conn.ExpectRequest would charge
// it for whatever else its connection receives. And gRPC's own RecvMsg buffers a message
// of any allowed size before it tells us anything, and keeps a watch's request until the caller has
// ended its side. Reading the message's header ourselves lets us charge exactly its length, before
// its body is taken in.
type messageReader interface {
	ReadMessageHeader(header []byte) error
	Read(n int) (mem.BufferSlice, error)
}

// errCutShort has gRPC's own code for a broken stream. A refusal's code would seem to speak for the call's earlier requests.
var errCutShort = status.Error(codes.Internal, "the call ended in the middle of a message, which was not served")

// receive reads and decodes the call's next message, which is charged meanwhile. It returns io.EOF only between messages.
func (s *checkedStream) receive(request any) error {
	var header [messageHeaderBytes]byte
	if err := s.reader.ReadMessageHeader(header[:]); err == io.ErrUnexpectedEOF {
		return errCutShort
	} else if err != nil {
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
	if err == io.EOF || err == io.ErrUnexpectedEOF { // The first is for a header without a body, and would pass for a clean end.
		return errCutShort
	}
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
	if err := newCodec().Unmarshal(data, request); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return checkDecoded(request)
}

// awaitEnd waits until the caller has ended its side of the call. gRPC would keep whatever else it sent, uncharged.
func (s *checkedStream) awaitEnd() error {
	var header [messageHeaderBytes]byte
	switch err := s.reader.ReadMessageHeader(header[:]); err {
	case io.EOF:
		return nil
	case nil:
		return status.Error(codes.InvalidArgument, "this call takes one request")
	default:
		return err
	}
}
