//go:build slow

package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/lab/sim"
)

// The holder could reach all seven nodes, but has links only to three that are cut off. Its appends
// to a shard that those still serve keep the links lively. The checker fails the story if the lease expires.
func TestAHolderLooksForANewWriterThoughItsLinksAreWell(t *testing.T) {
	const ttl = 10 * time.Second
	s := begin(t, sim.Config{Nodes: 7, Shards: 70})
	var holder *sim.Client
	var rack []*sim.Node
	for len(rack) != 3 || countAmong(s.Voters(), rack) > 1 {
		sessions := map[*sim.Node]uint64{}
		for _, n := range s.Nodes {
			sessions[n] = n.Status().Sessions
		}
		holder = s.NewClient()
		s.Run(100 * time.Millisecond)
		rack = slices.DeleteFunc(s.Others(), func(n *sim.Node) bool { return n.Status().Sessions == sessions[n] })
	}
	moves := s.nameWhere(func(r []*sim.Node) bool { return r[0] == rack[0] && countAmong(r, rack) == 1 })
	stays := s.nameWhere(func(r []*sim.Node) bool { return r[0] == rack[0] && countAmong(r, rack) >= 2 })
	holder.Keep(holder.Register(moves, "live", ttl).Must())
	s.Every(200*time.Millisecond, func() { holder.Append(stays, holder.Unique()) })
	s.Run(ttl)

	s.Isolate(rack...)
	s.Run(3 * ttl)
}
