package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/lab/sim"
)

// An operator, or a start-up script, runs init again on founders that were wiped and are cut off.
func TestASecondClusterSaysSoOnceTheFirstCallsIt(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 9, Zones: 3})
	zone := s.wipeFoundersWithoutAZone()
	s.WaivePromises()
	s.Isolate(zone...)
	for _, n := range zone {
		n.Start()
	}
	s.Init(zone...)
	s.Run(3 * time.Second)
	s.Heal()
	s.expect(slices.Contains(zone, s.untilSaid("this is a second cluster")), "the first cluster takes itself for the second")
	for range 30 {
		s.Run(time.Second)
		problems := fmt.Sprint(zone[0].Status().Problems, zone[1].Status().Problems, zone[2].Status().Problems)
		s.expect(strings.Contains(problems, "this is a second cluster"), "its nodes now say %s", problems)
	}
}
