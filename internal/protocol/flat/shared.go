package flat

import "github.com/harborline/tideline/api"

// A Shared is an answer with id 0 that many sessions are sent. It is encoded once, and never modified.
type Shared struct {
	response *api.Response
	encoded  []byte
}

// Share encodes r, which must not be modified afterwards.
func Share(r *api.Response) *Shared {
	encoded, _ := r.MarshalVT() // It fails for no Response.
	return &Shared{r, encoded}
}

// Encode implements Answer.
func (s *Shared) Encode(dst []byte) []byte { return append(dst, s.encoded...) }

// Size implements Answer.
func (s *Shared) Size() int { return len(s.encoded) }

// Response implements Answer.
func (s *Shared) Response() *api.Response { return s.response }

// SetHistory implements Answer. One with id 0 has no history.
func (s *Shared) SetHistory(uint64) {}

// RequestID implements Answer.
func (s *Shared) RequestID() uint64 { return 0 }
