package request

import (
	"cmp"
	"time"

	"github.com/harborline/tideline/api"
)

// An Append is a call's stream and options. client.AppendOptions describes them. The events are a separate argument,
// since the compiler would otherwise move the caller's list of them to the heap, along with the stream's name.
type Append struct {
	Stream         string
	IfLast         *string
	IdempotencyKey string
	Mark           *Mark
	Fence          Fence
	Headers        map[string]string
	Time           *time.Time

	// fence is Fence as Check has encoded it.
	fence *api.Fence
}

// Check makes the checks that need no cluster, so that a wrong call doesn't wait for one.
func (a *Append) Check() (err error) {
	if err := cmp.Or(CheckName("stream", a.Stream), CheckKey(a.IdempotencyKey)); err != nil {
		return err
	}
	a.fence, err = a.Fence.Encode()
	return err
}

// Encode follows Check. It makes the other checks, and fills in w but for its events, which the caller must copy.
func (a *Append) Encode(w *api.Write, c Cluster, events [][]byte) (err error) {
	w.Name = a.Stream
	w.Fence = a.fence
	w.Headers = api.EncodeHeaders(a.Headers)
	if len(w.Headers) > 0 {
		if err := api.CheckHeaders(w.Headers); err != nil {
			return Invalid("%v", err)
		}
	}
	if err := c.CheckEvents(events, len(w.Headers)); err != nil {
		return err
	}
	w.KeyMark, err = c.KeyMark(a.Stream, a.IdempotencyKey, a.Mark)
	if err != nil {
		return err
	}
	if a.IfLast != nil {
		next, err := c.OffsetIn(a.Stream, *a.IfLast)
		if err != nil {
			return err
		}
		w.IfNext = &next
		if *a.IfLast != "" {
			w.IfHistory = new(HistoryOf(*a.IfLast))
		}
	}
	if a.Time != nil {
		w.TimeMs = new(max(a.Time.UnixMilli(), 0))
	}
	if a.IdempotencyKey != "" {
		w.IdempotencyKey = []byte(a.IdempotencyKey)
	}
	return nil
}
