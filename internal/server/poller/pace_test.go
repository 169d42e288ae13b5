package poller

import (
	"testing"
	"time"
)

func TestOnlyClientsThatSendNowAndThenAreACrowd(t *testing.T) {
	const framesPerWindow = 12
	for name, crowd := range map[string]struct {
		clients int
		want    time.Duration
	}{
		"each sends in every tenth window": {10 * framesPerWindow, crowdGap},
		"each comes back at once":          {framesPerWindow, 0},
		"each also calls other nodes":      {3 * framesPerWindow, 0},
	} {
		p, conns := new(pace), make([]Conn, crowd.clients)
		for frame := range 100 * framesPerWindow {
			read := load{frames: 1}
			read.countClient(&conns[frame%crowd.clients], p.window.Load())
			if p.add(read); p.frames.Load() == framesPerWindow {
				p.update(p.began+countWindow+time.Microsecond, false)
			}
		}
		if got := time.Duration(p.gap.Load()); got != crowd.want {
			t.Errorf("%s: rounds are %v apart, want %v", name, got, crowd.want)
		}
	}
}
