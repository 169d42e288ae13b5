package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/lab/sim"
)

func TestAppendsBeyondARateHoldUpNoOthersAfterARestart(t *testing.T) {
	if knownbug.Expect(t, "restart-holds-appends-behind-a-rate", `another namespace waited`) {
		return
	}
	const rate, streams = 3, 32
	s := begin(t, sim.Config{Nodes: 5, Shards: 8})
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", Rate: new(uint64(rate))})
	s.press(10*rate, streams, clientcore.ErrOverRate)
	s.Run(3 * time.Second)
	probes, longest := 0, time.Duration(0)
	s.Every(20*time.Millisecond, func() {
		probes++
		sent := s.Now()
		s.client.Append(fmt.Sprint("other/", probes%streams), s.client.Unique()).Then = func(*sim.Op) { longest = max(longest, s.Now()-sent) }
	})
	node := s.Writer(0)
	node.Terminate()
	s.Run(3 * time.Second)
	node.Start()
	s.Run(30 * time.Second)
	s.expect(longest < 300*time.Millisecond, "an append to another namespace waited %v", longest)
}
