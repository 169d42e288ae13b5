package guard

import (
	"context"
	"sync"
	"time"

	"github.com/harborline/tideline/internal/request"
)

// A few bytes can ask for megabytes, and nobody knows how many until they arrive. So the
// gateway's client charges each answer as it arrives, and drops one that has no room. The
// call then waits in line for as much as it has turned out to need, and asks again.
// A call that waits for a dead shard therefore holds no room for its answer.

const (
	// answerWait is how long a call waits for room, and looks for it every answerPoll.
	answerWait = 10 * time.Second
	answerPoll = 2 * time.Millisecond
)

var (
	errTooManyAnswers = exhausted("the token has too many answers under way or unread on this node: wait for some, or call another node")
	errAnswerTooLarge = exhausted("the answer needs more memory than one token may have on this node: ask for less, or use the Go client")
)

// A gathering is the room for one call's answers. It is the request.Room of that call.
type gathering struct {
	account *Account
	hold    *Reservation

	mu sync.Mutex // guards the rest
	// The hold has room for the greater of held and reserved, beyond freeBytes.
	held, reserved int
	// wanted is what this attempt would have needed. It is 0 until it has dropped an answer.
	wanted int
}

func (a *Account) newGathering(use Use, evict func()) *gathering {
	return &gathering{account: a, hold: a.newDeferrableReservation(use, evict)}
}

// Take implements request.Room.
func (g *gathering) Take(bytes int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	covered := g.held+bytes <= max(g.reserved, freeBytes)
	jumpsTheLine := !covered && g.reserved == 0 && len(g.account.lines[g.hold.use]) > 0 && !g.hold.mayPass(g.held+bytes-freeBytes)
	if g.wanted > 0 || jumpsTheLine || !g.resize(g.held+bytes, g.reserved) {
		g.wanted = max(g.wanted, g.held) + bytes
		return false
	}
	return true
}

// Give implements request.Room. An answer has been passed on, so the reservation has done its work.
func (g *gathering) Give(bytes int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.resize(max(g.held-bytes, 0), 0)
}

// resize needs g.mu. Small answers take no lock that other calls share.
func (g *gathering) resize(held, reserved int) bool {
	from, to := max(g.held, g.reserved, freeBytes), max(held, reserved, freeBytes)
	if from != to && !g.hold.Resize(to-freeBytes) {
		return false
	}
	g.held, g.reserved = held, reserved
	return true
}

// run calls attempt until it has dropped no answer. The error has a gRPC code if attempt's do.
func (g *gathering) run(ctx context.Context, attempt func(request.Room) error) error {
	err, reservation := attempt(g), 0
	for wanted := g.restart(); wanted > 0; wanted = g.restart() {
		// A watch ends at the first answer that it drops, so there may be many more.
		reservation = max(wanted, min(2*reservation, g.hold.quota.useLimit))
		if refusal := g.reserve(ctx, reservation); refusal != nil {
			g.hold.quota.hits[g.hold.use].Add(1)
			return refusal
		}
		// The shard may have died since, or the answer shrunk.
		expiry := time.AfterFunc(stalledAfter, func() { g.Give(0) })
		err = attempt(g)
		if !expiry.Stop() {
			reservation = 0 // A watch has run for a while, and this is a new shortage.
		}
	}
	return err
}

// restart returns what the last attempt wanted. Unless that is 0, it gives back what the attempt had.
func (g *gathering) restart() (wanted int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.wanted > 0 {
		g.resize(0, 0)
	}
	wanted, g.wanted = g.wanted, 0
	return wanted
}

// CheckAnswer fails, with a gRPC code, if an answer that takes so many bytes could never fit.
func (a *Account) CheckAnswer(bytes int) error {
	if bytes > a.bytes.useLimit {
		return errAnswerTooLarge
	}
	return nil
}

// reserve waits for room, behind the caller's calls that were waiting already. Only the
// first in line polls, since room also comes from the mere passing of time, as holds stall.
func (g *gathering) reserve(ctx context.Context, bytes int) error {
	if err := g.account.CheckAnswer(bytes); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	select {
	case g.account.lines[g.hold.use] <- struct{}{}:
		defer func() { <-g.account.lines[g.hold.use] }()
	case <-ctx.Done():
		return errTooManyAnswers
	}
	for !g.tryReserve(bytes) {
		select {
		case <-time.After(answerPoll):
		case <-ctx.Done():
			return errTooManyAnswers
		}
	}
	return nil
}

func (g *gathering) tryReserve(bytes int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.resize(0, bytes)
}

// Gather charges the caller of a call for the answers that a client puts in the
// room that attempt is given, until the call ends. If one is dropped for want of room,
// Gather waits for room and calls attempt again. Its own errors have gRPC codes.
func Gather(ctx context.Context, attempt func(request.Room) error) error {
	c := callOf(ctx)
	g := c.pass.newGathering(c.answersUse(), c.evict)
	c.answers = g
	context.AfterFunc(ctx, g.hold.Close)
	return g.run(ctx, attempt)
}

// RoomOf returns the room of a call that is being gathered, as every call with a large answer is, or else nil.
func RoomOf(ctx context.Context) request.Room {
	if g := callOf(ctx).answers; g != nil {
		return g
	}
	return nil
}
