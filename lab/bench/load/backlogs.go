package load

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/lab/bench/history"
)

// The machines of one process share its processors, as real ones would not. A watcher with a backlog never blocks,
// so Go gives it 10 ms at a time. Hundreds of those would keep every other machine's appends and renewals from
// running for seconds, which would pass for the cluster's wait. So such watchers take turns at half of the processors.
// They also leave the others half of the room for records that the checker has yet to take.

const (
	// A watcher has a backlog once it has had backlogEvents in a row without a wait of backlogGap. That is also the length of its turn.
	backlogEvents = 256
	backlogGap    = 200 * time.Microsecond
	// longestTurn ends the turn of one whose backlog has run out.
	longestTurn = time.Millisecond
)

// backlogTurns has a token for each watcher whose turn it is.
type backlogTurns chan struct{}

func newBacklogTurns() backlogTurns { return make(backlogTurns, max(runtime.GOMAXPROCS(0)/2, 1)) }

// A backlogReader is one watcher's part in them.
type backlogReader struct {
	turns  backlogTurns
	lane   *history.Lane
	inARow int
	has    atomic.Bool
	ending *time.Timer
}

// took counts an event that came after a wait, and reports whether it has then waited for the watcher's next turn.
func (r *backlogReader) took(waited time.Duration) bool {
	r.inARow++
	if waited > backlogGap {
		r.inARow = 0
	}
	if r.inARow < backlogEvents {
		return false
	}
	r.inARow = 0
	r.endTurn()
	r.lane.AwaitRoom()
	r.turns <- struct{}{}
	r.has.Store(true)
	if r.ending == nil {
		r.ending = time.AfterFunc(longestTurn, r.endTurn)
	} else {
		r.ending.Reset(longestTurn)
	}
	return true
}

func (r *backlogReader) endTurn() {
	if r.has.Swap(false) {
		<-r.turns
	}
}
