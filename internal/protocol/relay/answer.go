package relay

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/flat"
	"github.com/harborline/tideline/internal/protocol/host"
)

// A client takes a progress mark to have left its node after every request that has had an answer before it.
// But a relay's answers and its node's own overtake each other on their way into one connection. So each
// mark's staleness is brought up to date as it is encoded, when its place in the connection is settled.

// An Answer is an encoded api.Response. It shares its memory with other answers, so one that
// can't be sent soon must be encoded, or it keeps them all alive. Any goroutine may use it.
type Answer struct {
	encoded []byte
	// A mark has stalenessUs as of some time after madeAfter, on the clock that now reads.
	stalenessUs uint64
	madeAfter   time.Duration
	now         func() time.Duration
}

// Size returns about how many bytes Encode appends.
func (a *Answer) Size() int { return len(a.encoded) }

// Encode appends the Response's bytes. No answer that is made later may go before these.
func (a *Answer) Encode(dst []byte) []byte {
	dst = append(dst, a.encoded...)
	if a.stalenessUs > 0 {
		dst = flat.SetStaleness(dst, Aged(a.stalenessUs, a.now()-a.madeAfter))
	}
	return dst
}

// SharesMemory implements poller.Sharing.
func (a *Answer) SharesMemory() {}

// Response is Encode for a client in the node's own process.
func (a *Answer) Response() *api.Response {
	r := new(api.Response)
	if err := r.Decode(a.Encode(make([]byte, 0, a.Size()))); err != nil {
		return &api.Response{Id: flat.Summarize(a.encoded).ID, Code: api.Code_UNREACHABLE, Message: "the answer is malformed"}
	}
	return r
}

// Aged returns a mark's staleness after more time has passed.
func Aged(stalenessUs uint64, by time.Duration) uint64 {
	return min(stalenessUs+api.Micros(host.Padded(by)), api.UnknownStaleness)
}

// say sends an answer of the relay's own.
func (c *Caller) say(r *api.Response) { c.send(r.Id, encode(r)) }

func encode(r *api.Response) Answer {
	encoded, _ := r.MarshalVT() // The generated code never fails.
	return Answer{encoded: encoded}
}
