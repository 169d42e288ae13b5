package shardmap

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

func setNamespace(m *Map, n Namespace) *Map {
	return apply(m, Command{Namespace: &NamespaceChange{Revision: m.TableRevision, To: n}})
}

// floorOf gives the age at which a stream's oldest retained record was written, since pass writes one a second.
func floorOf(m *Map, stream string) time.Duration {
	return time.Duration(max(m.Floors(0).Of([]byte(stream)), 10)-10) * time.Second
}

func TestEachNamespaceKeepsItsOwnRetentionWithFewMarks(t *testing.T) {
	retentions := map[string]time.Duration{"": time.Minute, "a/": 20 * time.Minute, "a/b/": 4 * time.Hour, "z/": api.Forever}
	m := cluster(3, 1, 1)
	for prefix, retention := range retentions {
		m = setNamespace(m, Namespace{Prefix: prefix, Retention: retention})
	}
	for range 100 {
		m = pass(m, 7*time.Minute, nil)
		for prefix, retention := range retentions {
			kept := m.Age - floorOf(m, prefix+"x")
			if kept < min(retention, m.Age) || kept-retention > retention/8+timing.CursorSlack+3*m.AgeStep() {
				t.Fatalf("at %v, %q keeps %v of its %v", m.Age, prefix, kept, retention)
			}
		}
	}
	if s := m.Shards[0]; s.Horizon != 0 || len(s.Marks) > 100 {
		t.Fatalf("the horizon is %d, with %d marks", s.Horizon, len(s.Marks))
	}
	m = setNamespace(m, Namespace{Prefix: "z/", Retention: 6 * time.Hour})
	if kept := m.Age - floorOf(m, "z/x"); kept < 6*time.Hour || kept > 10*time.Hour || m.Shards[0].Horizon == 0 {
		t.Fatalf("just after the retention went from for ever to 6h, %v is kept", kept)
	}
}

// A naive twin notes how far each stream may have aged, by the settings that it had at each moment.
func TestRandomChangesNeverLowerAFloorOrDropARecordEarly(t *testing.T) {
	prefixes := []string{"", "a", "a/", "a/b", "ab", "b"}
	for seed := range uint64(30) {
		random, m := rand.New(rand.NewPCG(seed, 0)), cluster(3, 1, 1)
		retentions, removable := map[string]time.Duration{"": time.Minute}, map[string]time.Duration{}
		var written []time.Duration // The latest that each record can have been written: just before the next step.
		for range 400 {
			old, prefix := m, prefixes[random.IntN(len(prefixes))]
			switch random.IntN(12) {
			case 0:
				retentions[prefix] = []time.Duration{time.Second, time.Minute, 10 * time.Minute, api.Forever}[random.IntN(4)]
				m = setNamespace(m, Namespace{Prefix: prefix, Retention: retentions[prefix]})
			case 1:
				if m = setNamespace(m, Namespace{Prefix: prefix, Removed: true}); prefix != "" {
					delete(retentions, prefix)
				}
			default:
				commit := record.Offset(len(written) + 1)
				m = apply(m, Command{Progress: []Progress{{Commit: commit, Saved: commit}}, Advance: &Advance{From: m.Age}})
				written = append(written, m.Age)
			}
			decoded, err := Decode(m.Encode())
			if err != nil || m.Follows(old) != nil || !reflect.DeepEqual(decoded.Floors(0), m.Floors(0)) {
				t.Fatalf("seed %d: %v, %v", seed, err, m.Follows(old))
			}
			for _, stream := range prefixes {
				owner := ""
				for prefix := range retentions {
					if strings.HasPrefix(stream, prefix) && len(prefix) > len(owner) {
						owner = prefix
					}
				}
				removable[stream] = max(removable[stream], m.Age-retentions[owner])
				floor := m.Floors(0).Of([]byte(stream))
				if table := m.Namespaces(); table[table.Of(stream)].Prefix != owner || floor < old.Floors(0).Of([]byte(stream)) ||
					floor > 0 && written[floor-1] > removable[stream] {
					t.Fatalf("seed %d: at %v, %q has the floor %d in %v", seed, m.Age, stream, floor, table)
				}
			}
		}
	}
}

func TestARemovedNamespaceLeavesTheTableOnceTheFloorsMeet(t *testing.T) {
	m := pass(setNamespace(cluster(3, 1, 1), Namespace{Prefix: "a/", Retention: time.Second}), 30*time.Second, nil)
	if m = setNamespace(m, Namespace{Prefix: "a/", Removed: true}); len(m.Table) != 2 {
		t.Fatalf("with floors %v, the table is %v", m.Floors(0), m.Table)
	}
	if m = pass(m, 80*time.Second, nil); len(m.Table) != 1 || len(m.Floors(0)) != 1 {
		t.Fatalf("with floors %v, the table is %v", m.Floors(0), m.Table)
	}
}

func TestCommandsFromBeforeAChangeOfNamespacesDoNothing(t *testing.T) {
	ring := Namespace{Prefix: "a/", Retention: time.Second, Quota: 1, WhenFull: api.WhenFull_TRIM}
	before := cluster(3, 1, 1)
	before.Settings.Version = api.NewestClusterVersion
	before = apply(setNamespace(before, ring), Command{Progress: []Progress{{Saved: 9}}})
	late := Command{
		Trims: []QuotaTrim{{Revision: 1, Entry: "a/", Below: 5}}, Advance: &Advance{Waited: before.AgeStep()}, Progress: []Progress{{Excess: 7}},
	}
	if m := apply(before, late); m.Age == 0 || !reflect.DeepEqual(m.Floors(0), record.Floors{{}, {Prefix: "a/", Offset: 5}}) {
		t.Fatalf("in time, it led to floors %v at %v", m.Floors(0), m.Age)
	}
	late.Namespace = &NamespaceChange{Revision: 1, To: ring}
	ring.Retention, ring.Quota = time.Hour, 2
	if m := apply(setNamespace(before, ring), late); m.Age != 0 || m.Shards[0].Aged != 0 || m.Table[1] != ring {
		t.Fatalf("it led to %v, with floors %v at %v", m.Table, m.Floors(0), m.Age)
	}
}

func TestAnExcessAfterATokenDropsNothingButInAnOldRaftLog(t *testing.T) {
	for version, want := range map[api.ClusterVersion]record.Offset{0: 9, api.NewestClusterVersion: 0} {
		m := cluster(3, 1, 1)
		m.Settings.Version = version
		m = apply(m, Command{Tokens: &access.Change{Create: &access.Token{Serial: 1}}})
		if m = apply(m, Command{Progress: []Progress{{Excess: 9}}}); m.Shards[0].Aged != want {
			t.Errorf("at version %d, the shard has aged to %d", version, m.Shards[0].Aged)
		}
	}
}

func TestOnlyAChangeThatDropsEventsSoonerNeedsConfirming(t *testing.T) {
	table := Namespaces{{Retention: time.Hour}, {Prefix: "long/", Retention: api.Forever}, {Prefix: "ring/", Retention: time.Minute, Quota: 10, WhenFull: api.WhenFull_TRIM}}
	minute := &api.SetNamespaceRequest_RetentionMs{RetentionMs: 60_000}
	for r, want := range map[*api.SetNamespaceRequest]bool{
		{Retention: minute}:                                                        true,
		{Prefix: "new/", Retention: minute}:                                        true,
		{Prefix: "long/", Remove: true}:                                            true,
		{Prefix: "ring/", Remove: true}:                                            false,
		{Prefix: "long/new/", QuotaBytes: new(uint64(1))}:                          false,
		{Prefix: "long/", QuotaBytes: new(uint64(1)), WhenFull: api.WhenFull_TRIM}: true,
		{Prefix: "ring/", QuotaBytes: new(uint64(9))}:                              true,
		{Prefix: "ring/", QuotaBytes: new(uint64(11)), Rate: new(uint64(1))}:       false,
	} {
		if _, danger, err := table.Resolve(r); err != nil || (danger != "") != want {
			t.Errorf("%v gives %q, %v", r, danger, err)
		}
	}
}

func TestARecoveryKeepsTheNamespacesAndTheRing(t *testing.T) {
	m := cluster(3, 1, 1)
	recovered := m.Recover(Recovery{History: 1})
	if recovered.MayShorten() {
		t.Error("a limit may drop events before the recovery is confirmed")
	}
	if !recovered.Apply(recovered.Version+1, recovered.Term, Command{Pin: &PinChange{ID: 1, Release: true}}).MayShorten() {
		t.Error("a cluster that never had a token has stopped using its limit as a ring")
	}
	m = pass(setNamespace(m, Namespace{Prefix: "a/", Retention: time.Second, Rate: 5}), 30*time.Second, nil)
	if after := m.Recover(Recovery{History: 1}); !reflect.DeepEqual(after.Table, m.Table) || !reflect.DeepEqual(after.Floors(0), m.Floors(0)) {
		t.Errorf("the namespaces are %v, with floors %v", after.Table, after.Floors(0))
	}
}

func TestBeforeTheUpgradeIsFinishedALoneTenantKeepsItsRing(t *testing.T) {
	root, app := access.Token{Serial: 1, Rights: access.All()}, access.Token{Serial: 2, Rights: access.Rights{Admin: []string{"a/"}}}
	for name, c := range map[string]struct {
		other access.Token
		ring  bool
	}{
		"a reader":       {access.Token{Serial: 3, Rights: access.Rights{Read: []string{""}}}, true},
		"its own writer": {access.Token{Serial: 3, Sponsor: 2, Rights: access.Rights{Write: []string{"a/"}}}, true},
		"another writer": {access.Token{Serial: 3, Rights: access.Rights{Write: []string{"b/"}}}, false},
	} {
		m := cluster(3, 1, 1)
		if m.Tokens = (access.Tokens{Issued: 3, Live: []access.Token{root, app, c.other}}); m.MayShorten() != c.ring {
			t.Errorf("beside %s, MayShorten is %t", name, !c.ring)
		}
	}
}
