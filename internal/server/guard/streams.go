package guard

import (
	"encoding/binary"
	"sync"

	"golang.org/x/net/http2"
)

// gRPC keeps a call that has ended until it has written the end, which a caller can put off by not
// reading. Meanwhile it keeps the call's headers and unwritten messages, and takes in a window more of
// data. The call's own charges are over by then, so a frameMeter follows each call's frames both ways.

const (
	// streamWindowBytes is how much of a call's data gRPC takes in before that is read.
	streamWindowBytes = 256 << 10
	// fieldBytes is about what gRPC keeps for a header, however short.
	fieldBytes = 128
	// messageBytes is the same for a message in its queue.
	messageBytes = 256
)

// streams has a connection's calls whose end gRPC has yet to write.
type streams struct {
	conn *Conn
	mu   sync.Mutex // guards byID, and each stream
	byID map[uint32]*stream

	// These belong to the one goroutine that writes. They are the part that it has seen
	// of a frame's header, and what is left of the frame before that.
	header []byte
	left   int
}

// A stream is what gRPC may keep of one call.
type stream struct {
	of                           *streams
	headers, received, unwritten int
	// growth is how many times its size the shortest message takes in gRPC's queue.
	growth int
	// over is set once the call has ended, and gone once gRPC has let go of it.
	over, gone bool
	charged    int
	// delivers has the charge counted among Deliveries.
	delivers bool
}

func (s *stream) price() int {
	return callOverhead + s.headers + s.received + min(s.growth*max(s.unwritten, 0), blockedStreamBytes)
}

// recharge needs the lock.
func (s *stream) recharge() {
	due := 0
	if s.over && !s.gone {
		due = s.price()
	}
	if due != s.charged {
		s.of.conn.adderFor(s.delivers)(due - s.charged)
		s.charged = due
	}
}

func (all *streams) open(id uint32, headerBytes int) *stream {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.byID[id] = &stream{of: all, headers: headerBytes}
	return all.byID[id]
}

// end says that the call's own charges are over.
func (s *stream) end(answers Use) {
	s.of.mu.Lock()
	defer s.of.mu.Unlock()
	s.over, s.delivers = true, answers == Deliveries
	s.recharge()
}

// queue says that gRPC has been given a message to write.
func (s *stream) queue(bytes int) {
	s.of.mu.Lock()
	defer s.of.mu.Unlock()
	s.unwritten, s.growth = s.unwritten+bytes, max(s.growth, messageBytes/bytes, 1)
}

// move notes data that has been received or written.
func (all *streams) move(id uint32, received, written int) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if s := all.byID[id]; s != nil {
		s.received, s.unwritten = min(s.received+received, streamWindowBytes), s.unwritten-written
		s.recharge()
	}
}

// drop stops following a stream, and returns its price.
func (all *streams) drop(id uint32) int {
	all.mu.Lock()
	defer all.mu.Unlock()
	s := all.byID[id]
	if s == nil {
		return 0
	}
	delete(all.byID, id)
	s.gone = true
	s.recharge()
	return s.price()
}

// follow takes the next bytes that gRPC writes.
func (all *streams) follow(p []byte) {
	for {
		skip := min(all.left, len(p))
		all.left, p = all.left-skip, p[skip:]
		take := min(frameHeaderBytes-len(all.header), len(p))
		if all.header, p = append(all.header, p[:take]...), p[take:]; len(all.header) < frameHeaderBytes {
			return
		}
		h := parseFrameHeader(all.header)
		all.header, all.left = all.header[:0], int(h.Length)
		switch {
		case h.Type == http2.FrameData:
			all.move(h.StreamID, 0, all.left)
		case h.Type == http2.FrameRSTStream, h.Type == http2.FrameHeaders && h.Flags.Has(http2.FlagHeadersEndStream):
			all.drop(h.StreamID)
		}
	}
}

func parseFrameHeader(b []byte) http2.FrameHeader {
	return http2.FrameHeader{
		Length: binary.BigEndian.Uint32(b) >> 8, Type: http2.FrameType(b[3]), Flags: http2.Flags(b[4]),
		StreamID: binary.BigEndian.Uint32(b[5:]) &^ (1 << 31),
	}
}
