package guard

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/server/calls"
)

const (
	// trackedBytes is the least capacity of a buffer that gRPC gives back to its pool.
	trackedBytes = 1<<10 + 1
	// callOverhead is about what gRPC keeps of a finished call until its answer is read.
	callOverhead = 4 << 10
	// messageHeaderBytes come before each message, and say whether it is compressed, and its length.
	messageHeaderBytes = 5
	// maxStockRequestBytes bounds a request to gRPC's own services, health and reflection. Those have only a name.
	maxStockRequestBytes = 1 << 10
)

// codec is protobuf without reflection, for messages that have generated code for it.
// It also bounds what decoding a request can cost, and meters answers.
type codec struct{ encoding.CodecV2 }

func newCodec() codec { return codec{encoding.GetCodecV2(protocodec.Name)} }

type generatedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// A meteredAnswer is charged to its connection until gRPC has written it. A call's handler
// returns before that, so a caller that never reads could otherwise pin any amount.
type meteredAnswer struct {
	message any
	conn    *Conn
	// stream is nil for the one answer of a unary call.
	stream *stream
	// delivery has it counted among Deliveries.
	delivery bool
}

func (c codec) Marshal(v any) (mem.BufferSlice, error) {
	answer, metered := v.(meteredAnswer)
	if !metered {
		return c.marshal(v)
	}
	data, err := c.marshal(answer.message)
	size := data.Len()
	if answer.stream != nil {
		answer.stream.queue(messageHeaderBytes + size)
	}
	// gRPC's flow control bounds a stream's small messages.
	if err != nil || (answer.stream != nil && size < trackedBytes) {
		return data, err
	}
	defer data.Free()
	buf := make([]byte, size, max(size, trackedBytes))
	data.CopyTo(buf)

	add, charge := answer.conn.adderFor(answer.delivery), size+callOverhead
	add(charge)
	refund := sync.OnceFunc(func() { add(-charge) })
	// gRPC drops a buffer without freeing it if the call is cancelled just as it is queued.
	cleanup := runtime.AddCleanup(&buf, func(refund func()) { refund() }, refund)
	return mem.BufferSlice{mem.NewBuffer(&buf, onFree(func() {
		cleanup.Stop()
		refund()
	}))}, nil
}

// onFree is a mem.BufferPool that is only told when its one buffer is free.
type onFree func()

func (onFree) Get(length int) *[]byte { return new(make([]byte, length)) }
func (f onFree) Put(*[]byte)          { f() }

func (c codec) marshal(v any) (mem.BufferSlice, error) {
	m, ok := v.(generatedMessage)
	if !ok {
		return c.CodecV2.Marshal(v)
	}
	size := m.SizeVT()
	if mem.IsBelowBufferPoolingThreshold(size) {
		buf := make([]byte, size)
		_, err := m.MarshalToSizedBufferVT(buf)
		return mem.BufferSlice{mem.SliceBuffer(buf)}, err
	}
	pool := mem.DefaultBufferPool()
	buf := pool.Get(size)
	_, err := m.MarshalToSizedBufferVT(*buf)
	return mem.BufferSlice{mem.NewBuffer(buf, pool)}, err
}

// undecodedMark is the one field of a request that was too large to decode. gRPC gives any
// error of a codec the code INTERNAL, which would leave a write's outcome unknown, so
// the codec only marks the request, and checkDecoded refuses it.
var undecodedMark = protowire.AppendVarint(protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.VarintType), 1)

// ErrTooManyFields refuses a request for which api.CheckFields fails.
var ErrTooManyFields = status.Errorf(codes.InvalidArgument, "%v: the limit is %d, and a batch may have %d events",
	api.ErrTooManyFields, api.MaxRequestFields, api.MaxBatchEvents)

var errLargeStockRequest = status.Errorf(codes.InvalidArgument, "a request for health or reflection may have %d bytes", maxStockRequestBytes)

func checkDecoded(request any) error {
	if !bytes.Equal(request.(proto.Message).ProtoReflect().GetUnknown(), undecodedMark) {
		return nil
	}
	if _, ours := request.(generatedMessage); ours {
		return ErrTooManyFields
	}
	if _, ofXDS := request.(*calls.XDSRequest); ofXDS {
		return errLargeXDSRequest
	}
	return errLargeStockRequest
}

func (c codec) Unmarshal(data mem.BufferSlice, v any) error {
	if request, ofXDS := v.(*calls.XDSRequest); ofXDS {
		return c.unmarshalXDS(data, request)
	}
	request := v.(proto.Message)
	m, ours := v.(generatedMessage)
	if !ours && data.Len() > maxStockRequestBytes {
		request.ProtoReflect().SetUnknown(undecodedMark)
		return nil
	}
	if !ours {
		return c.CodecV2.Unmarshal(data, v)
	}
	buf := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buf.Free()
	err := api.CheckFields(buf.ReadOnlyData(), request, api.MaxRequestFields)
	if errors.Is(err, api.ErrTooManyFields) {
		request.ProtoReflect().SetUnknown(undecodedMark)
		return nil
	}
	if err != nil {
		return err
	}
	if err := m.UnmarshalVT(buf.ReadOnlyData()); err != nil {
		return fmt.Errorf("malformed %T: %w", v, err)
	}
	return nil
}
