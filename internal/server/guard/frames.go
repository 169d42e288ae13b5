package guard

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"strings"
	"sync/atomic"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// Errors travel in headers, outside flow control, and gRPC queues 10,000 for each connection.
// It makes some before the guard sees the call, and quotes the caller's headers in them, which
// compression lets a caller repeat for a few bytes. It tells nobody when one has been written.
// So the guard reads a connection's frames ahead of gRPC, and charges each for the reply that it
// could bring, until the connection's writer is seen to have caught up.

const (
	// maxMetadataBytes bounds a gRPC call's headers, which are read before its token is checked.
	maxMetadataBytes = 16 << 10
	// maxHeaderFrameBytes bounds the frames that they come in, which may be any number of empty ones.
	maxHeaderFrameBytes = 4 * maxMetadataBytes
	// maxErrorBytes bounds the message of any error that a handler returns.
	maxErrorBytes = 1 << 10

	// gRPC writes writeBufferBytes at a time, or less once it has nothing more to write.
	writeBufferBytes = 32 << 10
	readBufferBytes  = 16 << 10

	// These are HTTP/2's own, and gRPC leaves them as they are.
	frameHeaderBytes, maxFrameBytes, headerTableBytes = 9, 16 << 10, 4 << 10

	// A frame that is neither data nor headers counts for controlBytes, and twice its size.
	controlBytes = 128
	// A call counts for maxErrorBytes, and so many times the longest header that gRPC may quote.
	quotedGrowth = 6
)

// A frameMeter is a connection as gRPC sees it, inside any TLS.
type frameMeter struct {
	net.Conn
	under *Conn
	// owed is what under has been charged for replies that may be unwritten.
	owed    atomic.Int64
	streams streams

	// The rest belongs to the one goroutine that reads.
	in *bufio.Reader
	// headers decodes from in, by way of limited, and leaves what it has read in decoded for gRPC.
	headers *http2.Framer
	limited io.LimitedReader
	decoded bytes.Buffer
	// left is how much of in can then be passed on, before another frame begins.
	left int
	// newest is the id of the call whose headers were read last, and newestBytes what gRPC keeps of them.
	newest      uint32
	newestBytes int
}

func newFrameMeter(conn net.Conn, under *Conn) *frameMeter {
	m := &frameMeter{Conn: conn, under: under, in: bufio.NewReaderSize(conn, readBufferBytes), left: len(http2.ClientPreface)}
	m.limited.R, m.streams.conn, m.streams.byID = m.in, under, map[uint32]*stream{}
	m.headers = http2.NewFramer(nil, io.TeeReader(&m.limited, &m.decoded))
	m.headers.ReadMetaHeaders, m.headers.MaxHeaderListSize = hpack.NewDecoder(headerTableBytes, nil), maxMetadataBytes
	m.headers.SetMaxReadFrameSize(maxFrameBytes)
	return m
}

// Read implements net.Conn. It never goes past the end of a frame, so gRPC acts on none that is not paid for.
func (m *frameMeter) Read(p []byte) (int, error) {
	if m.decoded.Len() == 0 && m.left == 0 {
		if err := m.nextFrame(); err != nil {
			return 0, err
		}
	}
	if m.decoded.Len() > 0 {
		return m.decoded.Read(p)
	}
	n, err := m.in.Read(p[:min(len(p), m.left)])
	m.left -= n
	return n, err
}

func (m *frameMeter) nextFrame() error {
	header, err := m.in.Peek(frameHeaderBytes)
	if err != nil {
		return err
	}
	h := parseFrameHeader(header)
	if h.Type == http2.FrameHeaders {
		return m.nextCall()
	}
	size := int(h.Length)
	m.left = frameHeaderBytes + size
	switch h.Type {
	case http2.FrameData:
		m.streams.move(h.StreamID, size, 0)
		return nil
	case http2.FrameRSTStream:
		// gRPC writes no end then, but its writer's queue keeps the call.
		return m.charge(controlBytes + m.streams.drop(h.StreamID))
	}
	return m.charge(controlBytes + 2*min(size, maxFrameBytes))
}

// admitted follows the call whose headers gRPC has just read. Only the goroutine that reads may call it.
func (m *frameMeter) admitted() *stream { return m.streams.open(m.newest, m.newestBytes) }

func (m *frameMeter) nextCall() error {
	m.limited.N = maxHeaderFrameBytes
	frame, err := m.headers.ReadFrame()
	if _, onlyThisCall := err.(http2.StreamError); err != nil && !onlyThisCall {
		return err
	}
	longest := 0
	if call, ok := frame.(*http2.MetaHeadersFrame); ok && call != nil {
		m.newest, m.newestBytes = call.StreamID, 0
		for _, field := range call.Fields {
			m.newestBytes += fieldBytes + len(field.Name) + len(field.Value)
			if mayBeQuoted(field.Name) {
				longest = max(longest, len(field.Name)+len(field.Value))
			}
		}
	}
	return m.charge(maxErrorBytes + quotedGrowth*longest)
}

// mayBeQuoted reports whether gRPC looks into a header, and so may find fault with it.
func mayBeQuoted(name string) bool {
	return name == "content-type" || strings.HasPrefix(name, ":") || strings.HasPrefix(name, "grpc-") || strings.HasSuffix(name, "-bin")
}

// charge fails once the connection has been closed to make room, so that what is buffered goes unread.
func (m *frameMeter) charge(bytes int) error {
	m.under.AddUnread(bytes)
	m.owed.Add(int64(bytes))
	select {
	case <-m.under.Dropped():
		return net.ErrClosed
	default:
		return nil
	}
}

// Write implements net.Conn. Only gRPC's one writer calls it.
func (m *frameMeter) Write(p []byte) (int, error) {
	m.streams.follow(p)
	paid := m.owed.Load()
	if len(p) >= writeBufferBytes {
		paid = min(paid, int64(len(p))) // More is waiting.
	}
	n, err := m.Conn.Write(p)
	if err == nil && paid > 0 {
		m.owed.Add(-paid)
		m.under.AddUnread(-int(paid))
	}
	return n, err
}
