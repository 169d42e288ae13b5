package guard

import (
	"context"
	"encoding/binary"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/server/calls"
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

var (
	// errCutShort has gRPC's own code for a broken stream. A refusal's code would seem to speak for the call's earlier requests.
	errCutShort  = status.Error(codes.Internal, "the call ended in the middle of a message, which was not served")
	errNoRequest = status.Error(codes.InvalidArgument, "the call has no request")
)

func readerOf(ctx context.Context) (messageReader, error) {
	reader, ok := grpc.ServerTransportStreamFromContext(ctx).(messageReader)
	if !ok {
		return nil, status.Error(codes.Unimplemented, "this node was built with a version of gRPC whose streams it can't read")
	}
	return reader, nil
}

// receive reads and decodes the call's next message, which is charged meanwhile. It returns io.EOF only between messages.
func (s *checkedStream) receive(request any) error {
	size, compressed, err := readHeader(s.reader)
	if err != nil {
		return err
	}
	if size > freeBytes {
		release, err := s.call.pass.HoldRequest(request, size, s.call.evict)
		if err != nil {
			return err
		}
		defer release()
		timeout := time.AfterFunc(RequestTimeout, func() { s.call.cancel(context.DeadlineExceeded) })
		defer timeout.Stop()
	}
	data, err := readBody(s.reader, size)
	if err != nil {
		return err
	}
	defer data.Free()
	return decode(s.ServerStream.Context(), s.call.pass.Account, data, compressed, request)
}

// receiveUnary is receive for a unary call, whose bytes are charged to its connection until it is served.
// It decodes nothing before the caller has ended its side, which that may never do.
func receiveUnary(ctx context.Context, request any) error {
	reader, err := readerOf(ctx)
	if err != nil {
		return err
	}
	size, compressed, err := readHeader(reader)
	if err == io.EOF {
		return errNoRequest
	} else if err != nil {
		return err
	}
	data, err := readBody(reader, size)
	if err != nil {
		return err
	}
	defer data.Free()
	if err := awaitEnd(reader); err != nil {
		return err
	}
	return decode(ctx, callOf(ctx).payer, data, compressed, request)
}

func readHeader(reader messageReader) (size int, compressed bool, err error) {
	var header [messageHeaderBytes]byte
	if err := reader.ReadMessageHeader(header[:]); err == io.ErrUnexpectedEOF {
		return 0, false, errCutShort
	} else if err != nil {
		return 0, false, err
	}
	length := binary.BigEndian.Uint32(header[1:])
	if length > api.MaxRequestBytes {
		return 0, false, status.Errorf(codes.ResourceExhausted, "a message of %d bytes is over the limit of %d", length, api.MaxRequestBytes)
	}
	return int(length), header[0] != 0, nil
}

func readBody(reader messageReader, size int) (mem.BufferSlice, error) {
	data, err := reader.Read(size)
	if err == io.EOF || err == io.ErrUnexpectedEOF { // The first is for a header without a body, and would pass for a clean end.
		return nil, errCutShort
	}
	return data, err
}

func decode(ctx context.Context, payer *Account, data mem.BufferSlice, compressed bool, request any) error {
	if compressed { // gRPC has refused any encoding but gzip.
		plain, err := payer.inflate(ctx, data, mostBytesOf(request))
		if err != nil {
			return err
		}
		if len(plain) > api.MaxRequestBytes {
			return status.Errorf(codes.ResourceExhausted, "a decompressed message is over the limit of %d bytes", api.MaxRequestBytes)
		}
		release, err := payer.HoldRequest(request, len(plain), callOf(ctx).evict)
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

// mostBytesOf returns the size beyond which a request of this kind is refused unread.
func mostBytesOf(request any) int {
	switch request.(type) {
	case generatedMessage:
		return api.MaxRequestBytes
	case *calls.XDSRequest:
		return maxXDSRequestBytes
	}
	return maxStockRequestBytes
}

// awaitEnd waits until the caller has ended its side of the call. gRPC would keep whatever else it sent, uncharged.
func awaitEnd(reader messageReader) error {
	var header [messageHeaderBytes]byte
	switch err := reader.ReadMessageHeader(header[:]); err {
	case io.EOF:
		return nil
	case nil, io.ErrUnexpectedEOF:
		return status.Error(codes.InvalidArgument, "this call takes one request")
	default:
		return err
	}
}
