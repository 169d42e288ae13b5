package quota

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// Until then the epoch store would still take a trim that rests on the last writer's count.
func TestARemovalWaitsUntilTheEpochStoreHasItsWritersEpoch(t *testing.T) {
	m := mapWith(shardmap.Namespace{Prefix: "ring/", Retention: time.Hour, Quota: 100, WhenFull: api.WhenFull_TRIM})
	m.Settings.Version = api.ClusterVersion4
	m = m.Apply(m.Version+1, 1, shardmap.Command{Plans: []shardmap.Plan{{Epoch: 1, Replicas: []shardmap.Replica{{Node: 2}, {Node: 1}}}}})
	handover := shardmap.Handover{Next: m.Shards[0].PlannedFrom(7)}
	ahead, recorded := m.WithHandovers([]shardmap.Handover{handover}), m.Apply(m.Version+1, 1, shardmap.Command{Closes: []shardmap.Close{handover.Close()}})
	var meter Meter
	meter.Follow(ahead, time.Second)
	if !meter.HoldsBack(time.Second, "ring/a", 0, ahead) {
		t.Error("a removal went ahead in an epoch that is not recorded")
	}
	if meter.HoldsBack(time.Second, "ring/a", 1, ahead) || meter.HoldsBack(time.Second, "other", 0, ahead) || meter.HoldsBack(time.Second, "ring/a", 0, recorded) {
		t.Error("a removal was held back in another shard or namespace, or once the epoch was recorded")
	}
	if m.Generation("ring/") != ahead.Generation("ring/") || m.Generation("ring/") == recorded.Generation("ring/") {
		t.Errorf("the generations are %d, %d and %d", m.Generation("ring/"), ahead.Generation("ring/"), recorded.Generation("ring/"))
	}
}
