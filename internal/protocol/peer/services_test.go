package peer

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/harborline/tideline/internal/protocol/record"
)

func TestServicesHaveAllThatWereAdded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for count := range 100 {
		var set Services
		var names []string
		for range count {
			name := fmt.Sprintf("%d/%d", random.IntN(20), random.IntN(200))
			set, names = set.Add(Span{First: name, Last: name}), append(names, name)
		}
		for _, name := range names {
			prefix := record.Filter{Class: record.Prefix, Name: name[:random.IntN(len(name)+1)]}
			if len(set) > maxSpans || !set.Meet(record.Filter{Class: record.Service, Name: name}) || !set.Meet(prefix) {
				t.Fatalf("%v is too long, or lacks %q or %q", set, name, prefix.Name)
			}
		}
	}
}
