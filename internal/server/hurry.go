package server

import (
"os"
"time"
)

// From suspicion to a new epoch, a failover passes through about ten turns on several nodes, one after
// another. So for a moment after news of a member's health, turns are neither paced nor long.

const (
	// hurryFor covers a seal and a close. Such turns serve clients at a higher cost, so hurryEvery bounds their share of the time.
	hurryFor   = 15 * time.Millisecond
	hurryEvery = 200 * time.Millisecond
	// hurriedSlice takes the place of turnSlice, and of the clients' share.
	hurriedSlice = 100 * time.Microsecond
)

// A hurry says when turns are hurried.
type hurry struct {
	// news is node.HealthNews as of the last turn, and began is when the last hurry did.
	news, began time.Duration
}

// follow takes the node's news after a turn, and reports whether the next turn is hurried.
func (h *hurry) follow(news, at time.Duration) bool {
	if news != h.news && at-h.began >= hurryEvery {
		h.began = at
	}
	h.news = news
	return at-h.began < hurryFor && os.Getenv("K_HURRY") != "0"
}
