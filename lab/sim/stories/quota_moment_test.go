package stories

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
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
