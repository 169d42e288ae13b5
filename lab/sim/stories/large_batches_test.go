package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// sendLargestBatches returns how many failed, and the longest wait of a registration meanwhile.
// Each batch takes a third of a second to cross a link. Together they are 8 s of the links' time, and each has 20 s.
func sendLargestBatches(t *testing.T) (s *story, failed int, longest time.Duration) {
	t.Helper()
	const shards, clients, batchesEach, events = 32, 12, 2, 8
	s = newStory(t, sim.Config{Seed: *seed, Shards: shards, LinkRate: 12_500_000})
	padding := strings.Repeat("x", api.MaxBatchBytes/events-100)
	bystander := s.NewClient()
	var batches, registrations []*sim.Op
	for range clients {
		client := s.NewClient()
		for range batchesEach {
			batch := make([]string, events)
			for i := range batch {
				batch[i] = client.Unique() + padding
			}
			batches = append(batches, client.Append(s.NameIn(record.ShardID(len(batches))), batch...))
		}
	}
	for shard := range record.ShardID(shards) {
		s.Run(200 * time.Millisecond)
		sent := s.Now()
		op := bystander.Register(s.NameIn(shard), bystander.Unique(), time.Minute)
		op.Then = func(*sim.Op) { longest = max(longest, s.Now()-sent) }
		registrations = append(registrations, op)
	}
	for _, op := range registrations {
		op.Wait()
	}
	for _, op := range batches {
		if op.Wait().Err != nil {
			failed++
		}
	}
	return s, failed, longest
}

func TestTheLargestBatchesAreStoredWhenManyComeAtOnce(t *testing.T) {
	s, failed, longest := sendLargestBatches(t)
	// A registration may be behind all that was sent before the nodes could object.
	s.expect(failed == 0 && longest <= 10*time.Second, "%d batches failed, and a registration waited %v", failed, longest)
}

func TestTheLargestBatchesHoldUpNoRegistrationForLong(t *testing.T) {
	if knownbug.Expect(t, "large-batches-collapse-a-full-link", `a registration waited`) {
		return
	}
	s, _, longest := sendLargestBatches(t)
	s.expect(longest <= 2*time.Second, "a registration waited %v", longest)
}
