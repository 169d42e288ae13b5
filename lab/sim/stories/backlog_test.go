package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
)

// The clients' pipelines together are longer than the table of producers, and all their answers are lost.
func TestABacklogWhoseAnswersAreLostEndsInNoUnknownOutcome(t *testing.T) {
	s := begin(t, sim.Config{Tuning: node.Tuning{DedupEntries: 2048}})
	var clients []*sim.Client
	for range 6 {
		client := s.NewClient()
		client.Append(orders, client.Unique()).Must()
		clients = append(clients, client)
	}
	held := s.Hold(acks)
	var appends []*sim.Op
	for _, client := range clients {
		for range 500 {
			appends = append(appends, client.Append(orders, client.Unique()))
		}
	}
	s.Run(2 * time.Millisecond)
	for _, client := range clients {
		client.Cut(s.Nodes...)
	}
	held.Release()
	s.Run(300 * time.Millisecond)
	for _, client := range clients {
		client.Disconnect()
		client.Mend()
	}
	for _, op := range appends {
		op.Must()
	}
}
