//go:build slow

package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

func TestRareFaultsDoNotAddUpToALongProbation(t *testing.T) {
	s := begin(t, sim.Config{})
	s.backAfter()
	second := s.backAfter()
	s.Run(timing.LongestProbation + second)
	atMost(s, "probation", s.backAfter(), second+time.Second)
}
