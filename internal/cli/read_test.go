package cli

import (
	"io"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
)

func TestAReadThatALaggingReplicaEndsStatesThatReplicasStaleness(t *testing.T) {
	fresh := time.Now()
	old := fresh.Add(-time.Minute)
	for name, c := range map[string]struct {
		second client.Page
		want   time.Time
	}{
		"it ends short":       {client.Page{Next: 15, End: 15, AsOf: old}, old},
		"it has no more":      {client.Page{Next: 10, End: 10, AsOf: old}, old},
		"it has all the same": {client.Page{Next: 20, End: 20, AsOf: old}, fresh},
		"the log has grown":   {client.Page{Next: 20, End: 30, More: true, AsOf: fresh.Add(time.Second)}, fresh},
	} {
		pages := []client.Page{{Next: 10, End: 20, More: true, AsOf: fresh}, c.second}
		last, err := new(readCommand).printPages(&output{stdout: io.Discard}, func(client.ReadOptions) (page client.Page, _ error) {
			page, pages = pages[0], pages[1:]
			return page, nil
		})
		if err != nil || !last.AsOf.Equal(c.want) {
			t.Errorf("%s: as of %v, want %v; error %v", name, last.AsOf, c.want, err)
		}
	}
}
