package epochstore

import (
	"fmt"
	"slices"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// If init is run again on founders that were wiped and are cut off, it founds a second cluster. Clients
// that are given only the founders' addresses then see a healthy cluster without their data. The first
// cluster goes on sending heartbeats to those addresses, which lets the second say what has happened.

// noteRival takes the answer of a node of another cluster. One that is in this node's own --join is left to Astray.
func (s *Store) noteRival(a answer) {
	unlisted := func(addr string) bool { return !slices.Contains(a.Join, addr) }
	if len(s.Join) > 0 && !slices.ContainsFunc(s.Join, unlisted) && !slices.Contains(s.Join, a.Asked) {
		s.rival = a
	}
}

// Rival says so if a node of another cluster, which was started to join the same nodes as this one, has lately called.
func (s *Store) Rival() string {
	if s.rival.at == 0 || s.host.Now()-s.rival.at > timing.RivalMemory {
		return ""
	}
	return fmt.Sprintf("%s was started to join the same nodes, but is in cluster %016x: if `tideline init` was run again after they lost their disks,"+
		" this is a second cluster. Stop its clients, back it up, and start its nodes with empty data directories", s.rival.from.Addr, s.rival.from.Cluster)
}
