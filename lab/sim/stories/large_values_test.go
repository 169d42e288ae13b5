package stories

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
)

// The checker wants each to be the values at its offset, though some are replaced while the pages go.
func TestListsAndWatchesOfManyValuesComeInPages(t *testing.T) {
	const values, size = 200, 4000
	s := begin(t, sim.Config{Tuning: node.Tuning{PageRecords: 128}})
	put := func(i int, fill string) {
		s.client.Write(&api.Write{Name: fmt.Sprint("key", i), Cursor: []byte(strings.Repeat(fill, size)), MaxRevision: new(uint64(s.Writer(0).Applied(0)))}).Must()
	}
	for i := range values {
		put(i, "a")
	}
	conn, filter := s.Dial(s.Writer(0)), &api.Filter{Kind: api.Filter_STATE_PREFIX, Machine: api.ValuesMachine}
	calls := []*sim.Call{
		conn.Send(&api.Request{Subscribe: &api.Subscribe{Filter: filter, Credit: 1 << 20, Pages: true}}),
		conn.Send(&api.Request{Lookup: &api.Lookup{Filter: filter, Pages: true}}),
	}
	calls[0].Wait()
	conn.Stall()
	for i := 0; i < values; i += 10 {
		put(i, "b")
	}
	conn.Resume()
	for _, call := range calls {
		s.until(func() bool { return len(call.Answers) > 0 && !call.Answers[len(call.Answers)-1].More })
		total := 0
		for _, answer := range call.Answers {
			page := 0
			for _, piece := range answer.Snapshot {
				page += len(piece)
			}
			s.expect(page < values*size/10, "one answer has %d bytes of values", page)
			total += page
		}
		s.expect(total > values*size, "only %d bytes came", total)
	}
}
