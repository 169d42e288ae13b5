package poller

import (
	"testing"
	"time"
)

func TestOnlyClientsThatSendNowAndThenAreACrowd(t *testing.T) {
	const framesPerWindow = 12
	for name, load := range map[string]struct {
		clients int
		want    time.Duration
	}{
		"each sends in every tenth window": {10 * framesPerWindow, crowdGap},
		"each comes back at once":          {framesPerWindow, 0},
		"each also calls other nodes":      {3 * framesPerWindow, 0},
	} {
		p, conns := pace{began: time.Now()}, make([]Conn, load.clients)
		for frame := range 100 * framesPerWindow {
			p.countClient(&conns[frame%load.clients])
			p.frames++
			if p.frames == framesPerWindow {
				p.update(p.began.Add(countWindow + time.Microsecond))
			}
		}
		if got := time.Duration(p.gap.Load()); got != load.want {
			t.Errorf("%s: rounds are %v apart, want %v", name, got, load.want)
		}
	}
}
