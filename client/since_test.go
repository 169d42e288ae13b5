package client_test

import (
	"testing"
	"time"

	"github.com/harborline/tideline/client"
)

// A replica that is behind the search could have neither the stream's newest event nor the trim of the one before.
func TestAStaleReadSinceATimeIsAsFreshAsItsSearch(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name, since := newName(), time.Now().Add(-time.Hour)
	must(c.Append(ctx, name, []byte("snapshot")))
	for range 20 {
		time.Sleep(5 * time.Millisecond)
		called := time.Now()
		page := must(c.Read(ctx, name, client.ReadOptions{Since: since, MaxStaleness: time.Minute}))
		if took := time.Since(called); len(page.Events) != 1 || page.Staleness > took+took/10 { // A page ages while it is read.
			t.Fatalf("the page has %d events, and is %v stale after a call of %v", len(page.Events), page.Staleness, took)
		}
	}
}
