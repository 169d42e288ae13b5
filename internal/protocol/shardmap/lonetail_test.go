package shardmap

import (
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// withLoneTail notes two ranges, as rivals may, and ends the open epoch with a leap.
func withLoneTail(m *Map, first, second record.Range, unixSeconds int64) *Map {
	open := m.Shards[0].Open()
	for _, offsets := range []record.Range{first, second} {
		m = m.Apply(m.Version+1, m.Term, Command{LoneTail: &LoneTail{Epoch: open.Epoch, Offsets: offsets}})
	}
	end := Close{Epoch: open.Epoch, End: second.To, Replicas: open.Replicas, LeapTo: FloorAbove(unixSeconds, 0)}
	return m.Apply(m.Version+1, m.Term, Command{Closes: []Close{end}})
}

func TestOnlyAnEarlierCursorInALoneTailIsAmbiguous(t *testing.T) {
	const history = 0xfeed << 40
	founded := cluster(3, 1, 1)
	forgotten := withLoneTail(founded, record.Range{From: 5, To: 8}, record.Range{From: 5, To: 8}, someSecond-60)
	leapt := withLoneTail(founded, record.Range{From: 5, To: 8}, record.Range{From: 7, To: 8}, someSecond)
	for _, m := range []*Map{leapt, leapt.Recover(Recovery{History: history, UnixSeconds: someSecond + 60})} {
		for cursor := range record.Offset(10) {
			for _, leap := range []uint32{0, forgotten.LastLeap, leapt.LastLeap} {
				named, want := api.CursorHistory(m.History(), leap), 5 < cursor && cursor <= 8 && leap != leapt.LastLeap
				if m.IsAmbiguous(0, named, cursor) != want {
					t.Errorf("in history %x, the cursor at %d after leap %d is ambiguous: %t", m.History(), cursor, leap, !want)
				}
				_, diverges := m.Diverges(0, named, min(cursor, 8))
				if diverges {
					t.Errorf("in history %x, the cursor at %d after leap %d diverges", m.History(), cursor, leap)
				}
			}
		}
	}
}
