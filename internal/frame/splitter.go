package frame

import "slices"

// A Splitter cuts frames from bytes that arrive in pieces of any size.
type Splitter struct {
	// partial is the start of a frame.
	partial []byte
}

// Partial returns how much of an unfinished frame is held.
func (s *Splitter) Partial() int { return len(s.partial) }

// Feed calls take with the payload of each frame that b completes. The payload may
// be kept only if own is set: otherwise it points into b.
func (s *Splitter) Feed(b []byte, limit int, take func(payload []byte, own bool) error) error {
	own := len(s.partial) > 0
	if own {
		// Only bytes that have come make it grow, never the length that a frame claims.
		if len(b) > cap(s.partial)-len(s.partial) {
			s.partial = slices.Grow(s.partial, max(len(b), len(s.partial)))
		}
		s.partial = append(s.partial, b...)
		b = s.partial
	}
	for {
		payload, rest, err := Cut(b, limit)
		if err != nil {
			return err
		}
		if payload == nil {
			break
		}
		// Only the first frame owns the buffer. Later ones would pin it for a few bytes each.
		if err := take(payload, own && s.partial != nil); err != nil {
			return err
		}
		b, s.partial = rest, nil
	}
	if s.partial == nil {
		s.partial = append(s.partial, b...)
	}
	return nil
}
