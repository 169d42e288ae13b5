package quota

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

func TestIdleWritersThatHaveJustStartedLeaveTheRateToABusyOne(t *testing.T) {
	m := mapWith(shardmap.Namespace{Retention: time.Hour, Rate: 1000})
	var l Ledger
	meters, refused := make([]Meter, 5), 0
	for now := time.Millisecond; now < 5*time.Second; now += 10 * time.Millisecond {
		for i := range meters {
			meters[i].Follow(m, now)
			meters[i].Refill(now)
			if report := meters[i].Sweep(now, m, nil); report != nil {
				l.Hear(now, shardmap.NodeID(i+1), report)
			}
		}
		l.Answer(now, m, func(to shardmap.NodeID, totals *peer.UseTotals) { meters[to-1].Hear(now, totals, m, nil) })
		if meters[0].Take(&api.Write{Name: "a", Events: make([][]byte, 5)}) == OverRate && now > 500*time.Millisecond {
			refused++
		}
	}
	if refused > 0 {
		t.Errorf("%d appends were refused at half the rate", refused)
	}
}

func TestShardsThatAreBeingCountedHaveNoRoomSetAside(t *testing.T) {
	m := mapWith(shardmap.Namespace{Retention: time.Hour, Quota: 1000})
	report := &peer.UseReport{Uses: []peer.Use{{Counting: true, Uncounted: len(m.Shards)}}}
	for id := range m.Shards {
		report.Shards = append(report.Shards, record.ShardID(id))
	}
	if l := lacking(m, []heardReport{{UseReport: report}}, 0); l.Shards != 0 {
		t.Errorf("room is set aside for %d shards whose writer reports", l.Shards)
	}
}

func TestANewProcessRefusesWhatFollowsABatchFarOverTheRate(t *testing.T) {
	var m Meter
	m.Follow(mapWith(shardmap.Namespace{Retention: time.Hour, Rate: 10}), 1)
	m.Refill(time.Minute)
	m.Take(&api.Write{Name: "a", Events: make([][]byte, 300)})
	if m.Take(&api.Write{Name: "a", Events: make([][]byte, 1)}) != OverRate {
		t.Error("the next append is not refused")
	}
}
