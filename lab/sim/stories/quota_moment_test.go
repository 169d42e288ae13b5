package stories

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// Each job has three fifths of the quota, and is deleted before the next begins at some other writer.
func TestAQuotaAddsUpNoBytesThatWereNeverThereTogether(t *testing.T) {
	s := begin(t, sim.Config{Shards: 6})
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: new(uint64(100_000)), WhenFull: api.WhenFull_TRIM, Confirm: true})
	const kept = 12
	for i := range kept {
		s.client.Append(fmt.Sprint("busy/kept/", i), fmt.Sprint(i)).Must()
	}
	s.Run(3 * time.Second)
	for i := range 200 {
		job := fmt.Sprint("busy/job/", i)
		s.client.Append(job, s.client.Unique()+strings.Repeat(".", 60_000)).Must()
		s.Run(time.Duration(50+s.Rand.IntN(400)) * time.Millisecond)
		s.client.Delete(job, nil).Must()
	}
	s.Run(3 * time.Second)
	for i := range kept {
		s.expectList(s.client.Read(fmt.Sprint("busy/kept/", i)), fmt.Sprint(i))
	}
}

// One writer has counted a stream, which is deleted while another writer is still counting.
func TestADeletionCallsOffATrimThatIsStillBeingCounted(t *testing.T) {
	for wait := 500 * time.Millisecond; wait <= 1200*time.Millisecond; wait += 100 * time.Millisecond {
		t.Run(wait.String(), func(t *testing.T) { deleteWhileCounting(t, wait) })
	}
}

// eachOfTwo is how many events each of two streams has, so that either fits the quota, and both don't.
const eachOfTwo = quotaEvents * 7 / 10

func (s *story) busyStreamIn(shard record.ShardID, kind string) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("busy/", kind, i); s.ShardOf(name) == shard {
			return name
		}
	}
}

// beginASlowCount sets a quota that two streams exceed, of which the one to keep takes long to count.
func beginASlowCount(t *testing.T) (s *story, kept, deleted string) {
	s = begin(t, sim.Config{Shards: 3})
	kept, deleted = s.busyStreamIn(0, "kept"), s.busyStreamIn(1, "deleted")
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/"})
	s.appendKilobytes(kept, eachOfTwo)
	s.appendKilobytes(deleted, eachOfTwo)
	s.Run(time.Minute) // Until the events have left the writers' memory.
	s.Writer(0).ReadTime = 700 * time.Millisecond
	s.client.Delete(s.busyStreamIn(0, "other"), nil).Must() // That shard's count must now read its events again.
	s.trimAtTheQuota()
	return s, kept, deleted
}

func deleteWhileCounting(t *testing.T, wait time.Duration) {
	s, kept, deleted := beginASlowCount(t)
	s.Run(wait)
	s.client.Delete(deleted, nil).Must()
	s.Run(250 * time.Millisecond)
	trimmed := s.Map().Shards[0].GivenUpIn(1)
	s.expect(trimmed == 0, "the trim came before the deletion, so this story shows nothing")
	s.Run(10 * time.Second)
	s.setReadTime(0)
	left := len(s.client.Read(kept))
	s.expect(left == eachOfTwo, "%d of %d events are left", left, eachOfTwo)
}

// A first run finds when the trim reaches the map, and a second deletes the other stream just before that.
func TestADeletionCallsOffATrimThatIsAboutToBeDecided(t *testing.T) {
	const step = 10 * time.Millisecond
	var untilTheTrim time.Duration
	t.Run("first", func(t *testing.T) { // This waits for its story, which runs in parallel.
		t.Run("run", func(t *testing.T) {
			for s, _, _ := beginASlowCount(t); s.Map().Shards[0].GivenUpIn(1) == 0; untilTheTrim += step {
				s.expect(untilTheTrim < time.Minute, "nothing was trimmed")
				s.Run(step)
			}
		})
	})
	s, kept, deleted := beginASlowCount(t)
	s.Run(untilTheTrim - 10*step)
	s.client.Delete(deleted, nil).Must()
	s.expect(s.Map().Shards[0].GivenUpIn(1) == 0, "the trim came before the deletion, so this story shows nothing")
	s.Run(10 * time.Second)
	s.setReadTime(0)
	left := len(s.client.Read(kept))
	s.expect(left == eachOfTwo, "%d of %d events are left", left, eachOfTwo)
}
