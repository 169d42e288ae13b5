package client

import (
	"math/rand/v2"
	"testing"
)

func TestAQueueKeepsOrderAndTicketsAsItGrowsAndShrinks(t *testing.T) {
	var q queue[int]
	random, pushed, popped := rand.New(rand.NewPCG(1, 2)), 0, 0
	for range 500 {
		for range random.IntN(200) {
			if pushed++; q.push(pushed) != pushed {
				t.Fatalf("item %d got another ticket", pushed)
			}
		}
		for range random.IntN(250) {
			item, ok := q.pop()
			if ok != (popped < pushed) || (ok && item != popped+1) {
				t.Fatalf("after %d of %d, it gave %d, %v", popped, pushed, item, ok)
			}
			popped = max(popped, item)
		}
		ticket := max(pushed-random.IntN(250), 0)
		if at := q.at(ticket); (at != nil) != (ticket > popped) || (at != nil && *at != ticket) {
			t.Fatalf("ticket %d is wrong, with %d of %d gone", ticket, popped, pushed)
		}
	}
}
