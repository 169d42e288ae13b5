package frame

// A Splitter cuts frames from bytes that arrive in pieces of any size.
type Splitter struct {
	// partial is the start of a frame.
	partial []byte
	// KeepBytes is the largest buffer that is kept for the next frame that comes in pieces. With 0, none is.
	KeepBytes int
}

// Partial returns how much of an unfinished frame is held.
func (s *Splitter) Partial() int { return len(s.partial) }

// Feed calls take with the payload of each frame that b completes. The payload may
// be kept only if own is set: otherwise it points into b.
func (s *Splitter) Feed(b []byte, limit int, take func(payload []byte, own bool) error) error {
	for len(b) > 0 {
		var payload, rest []byte
		var err error
		if len(s.partial) == 0 {
			payload, rest, err = Cut(b, limit)
		}
		own := payload == nil
		if own && err == nil {
			payload, rest, err = s.gather(b, limit)
		}
		if err != nil || payload == nil {
			return err
		}
		if own && cap(s.partial) > s.KeepBytes {
			s.partial = nil
		}
		if err := take(payload, own && s.partial == nil); err != nil {
			return err
		}
		b = rest
	}
	return nil
}

// gather is Cut for a frame that comes in pieces. It keeps only that frame's bytes,
// so that the frames behind it are not copied with it.
func (s *Splitter) gather(b []byte, limit int) (payload, rest []byte, err error) {
	if b = s.fill(b, headerBytes); len(s.partial) < headerBytes {
		return nil, nil, nil
	}
	length, err := lengthOf(s.partial, limit)
	if err != nil {
		return nil, nil, err
	}
	rest = s.fill(b, headerBytes+length)
	if payload, _, err = Cut(s.partial, limit); payload != nil {
		s.partial = s.partial[:0]
	}
	return payload, rest, err
}

// fill moves bytes from b until partial has size of them, and returns the rest of b.
// Only bytes that have come make the buffer grow, never the length that a frame claims.
func (s *Splitter) fill(b []byte, size int) (rest []byte) {
	n := min(max(size-len(s.partial), 0), len(b))
	if need := len(s.partial) + n; need > cap(s.partial) {
		s.partial = append(make([]byte, 0, min(2*need, size)), s.partial...)
	}
	s.partial = append(s.partial, b[:n]...)
	return b[n:]
}
