package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/lab/sim"
)

func TestManyClientsPutToOneKeyAboutAsFastAsOne(t *testing.T) {
	if knownbug.Expect(t, "puts-to-one-key-take-turns", `from as many clients`) {
		return
	}
	const puts = 32
	s := begin(t, sim.Config{})
	timeFrom := func(clients int) time.Duration {
		var all []*sim.Client
		for range clients {
			c := s.NewClient()
			c.Append(orders, c.Unique()).Must()
			all = append(all, c)
		}
		began := s.Now()
		var ops []*sim.Op
		for i := range puts {
			ops = append(ops, all[i%clients].Write(&api.Write{Name: "hot", Cursor: []byte(s.client.Unique())}))
		}
		for _, op := range ops {
			op.Must()
		}
		return s.Now() - began
	}
	one, many := timeFrom(1), timeFrom(puts)
	s.expect(many <= 4*one, "%d puts took %v from one client, and %v from as many clients", puts, one, many)
}
