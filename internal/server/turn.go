package server

import (
	"fmt"
	"strings"
	"time"

	"github.com/harborline/tideline/internal/prefetch"
)

const (
	// After turnSlice, a turn defers what clients have sent. So it soon ends with a Flush, which
	// sends heartbeats, and the next one begins with what peers and the disk have said meanwhile.
	turnSlice = time.Millisecond
	// But clients get as long as all other work has taken since they were last served, up to longestShare. That work
	// takes many milliseconds when the CPU is short, and a fixed slice would leave appends a small part of the time.
	longestShare = 10 * time.Millisecond
	// Appends are so cheap that a turn looks at the clock only once for appendsPerLook of them.
	appendsPerLook = 16
)

// turnInputs takes each turn's inputs from the inbox, and remembers where the last turn's time went.
type turnInputs struct {
	// batch was taken from all classes, and deferred is its end, which no turn has had time for yet.
	batch, deferred []input
	// urgent is room for what overtakes deferred.
	urgent     []input
	prefetches prefetch.Queue
	// deferredAt is when the last turn stopped serving clients.
	deferredAt time.Duration
	// readAt and offeredAt are those of the input which is being handled, or 0.
	readAt, offeredAt time.Duration

	spent [classes]struct {
		inputs int
		time   time.Duration
	}
	flushing time.Duration
}

// handle calls one for each input of a turn that began at the given time. It returns when it finished.
func (t *turnInputs) handle(b *inbox, began time.Duration, one func(*input)) (at time.Duration) {
	clear(t.spent[:])
	at = began
	waitingSince := began
	each := func(inputs []input) (rest []input) {
		prefetched := 0
		for i := range inputs {
			c := inputs[i].class
			if c >= firstDeferrable && at-began >= turnSlice && t.spentOnClients() >= min((at-waitingSince)/2, longestShare) {
				return inputs[i:]
			}
			if i >= prefetched && inputs[i].session != nil {
				prefetchRequests(&t.prefetches, inputs[i:])
				prefetched = i + inputsPerPrefetch
			}
			t.readAt, t.offeredAt = inputs[i].readAt, inputs[i].offeredAt
			one(&inputs[i])
			t.readAt, t.offeredAt = 0, 0
			inputs[i] = input{}
			t.spent[c].inputs++
			if c != appends || i%appendsPerLook == 0 || i == len(inputs)-1 {
				before := at
				at = now()
				t.spent[c].time += at - before
			}
		}
		return nil
	}
	if len(t.deferred) > 0 {
		waitingSince = t.deferredAt
		t.urgent = b.takeBefore(firstDeferrable, t.urgent[:0])
		each(t.urgent)
		b.more = true // The bell may have been rung for another class.
	} else {
		b.release(began)
		t.batch = b.take(t.batch[:0])
		t.deferred = t.batch
	}
	t.deferred = each(t.deferred)
	t.deferredAt = at
	return at
}

func (t *turnInputs) spentOnClients() (total time.Duration) {
	for _, s := range t.spent[firstDeferrable:] {
		total += s.time
	}
	return total
}

// describe says what took a millisecond or more of the last turn.
func (t *turnInputs) describe() string {
	var parts []string
	for c, s := range t.spent {
		if s.time >= time.Millisecond {
			parts = append(parts, fmt.Sprintf("%s (%d) %v", classNames[c], s.inputs, s.time.Round(time.Millisecond)))
		}
	}
	return strings.Join(append(parts, fmt.Sprintf("timers and flush %v", t.flushing.Round(time.Millisecond))), ", ")
}
