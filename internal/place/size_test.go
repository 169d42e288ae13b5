package place

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

func TestACursorOfThousandsOfShardsCanBeSavedAfterALeap(t *testing.T) {
	const spread = 20 << 22 // The shards land within 20 s.
	landing := shardmap.FloorAbove(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC).Unix(), 0)
	random := rand.New(rand.NewPCG(1, 1))
	for when, least := range map[string]uint64{"before": 100_000_000, "after": uint64(landing)} {
		for _, histories := range []uint64{1, 2} {
			p := Place{Cluster: 1, Next: make([]uint64, 8192)}
			for i := range p.Next {
				p.Set(i, uint64(i)%histories, least+random.Uint64N(spread))
			}
			p.Next[7] = NotBegun
			cursor := p.String()
			if len(cursor) > api.MaxInstanceBytes {
				t.Errorf("%s a leap, the cursor has %d bytes", when, len(cursor))
			}
			if parsed, err := Parse(cursor); err != nil || !reflect.DeepEqual(parsed, p) {
				t.Errorf("%s a leap, the cursor means another place: %v", when, err)
			}
		}
	}
}
