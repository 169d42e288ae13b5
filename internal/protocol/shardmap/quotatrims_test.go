package shardmap

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

// A trim to offset 9 finds the checkpoints at 5.
func TestAPendingTrimTakesEffectUnlessSomethingEndsIt(t *testing.T) {
	ring := Namespace{Prefix: "a/", Retention: time.Hour, Quota: 1, WhenFull: api.WhenFull_TRIM}
	before := cluster(3, 1, 1)
	before.Settings.Version = api.NewestClusterVersion
	before = apply(setNamespace(setNamespace(before, Namespace{Prefix: "b/", Retention: time.Hour}), ring), Command{Progress: []Progress{{Saved: 5}}})
	revision, generation := before.TableRevision, before.Generation("a/")
	trim := Command{Trims: []QuotaTrim{{Revision: revision, Entry: "a/", Below: 9, Generation: generation}}}
	callOff := func(prefix string, generation uint64) func(*Map) *Map {
		return func(m *Map) *Map { return apply(m, Command{CallOffs: []CallOff{{revision, prefix, generation}}}) }
	}
	for name, c := range map[string]struct {
		meanwhile func(*Map) *Map
		want      int
	}{
		"nothing":                      {func(m *Map) *Map { return m }, 9},
		"a call-off":                   {callOff("a/", generation), 5},
		"a late call-off":              {callOff("a/", generation-1), 9},
		"another namespace's call-off": {callOff("b/", generation), 9},
		"a change of namespaces":       {func(m *Map) *Map { return setNamespace(m, ring) }, 5},
		"a recovery": {func(m *Map) *Map {
			m = apply(m, Command{})
			m.Restore = &Restore{ID: 7}
			m.awaitConfirmation(7)
			return m
		}, 5},
	} {
		m := apply(apply(c.meanwhile(apply(before, trim)), trim), Command{Progress: []Progress{{Saved: 20}}})
		if floor := m.Floors(0).Of([]byte("a/")); int(floor) != c.want || m.HasPendingTrim("a/") {
			t.Errorf("after %s the floor is %d, with %v pending", name, floor, m.Shards[0].PendingTrims)
		}
	}
}
