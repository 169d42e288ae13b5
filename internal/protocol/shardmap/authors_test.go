package shardmap

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/access"
)

func withRetention(retention time.Duration) *Map {
	m := randomCluster(rand.New(rand.NewPCG(1, 1)), 3, 1, 1)
	m.Settings.Retention = retention
	return m
}

func TestAnExcessThatArrivesAfterASecondAuthorDropsNothing(t *testing.T) {
	m := apply(withRetention(time.Hour), Command{Authors: []access.Tenant{1}})
	m = apply(m, Command{Progress: []Progress{{Excess: 5}}})
	m = apply(m, Command{Authors: []access.Tenant{2}})
	if m = apply(m, Command{Progress: []Progress{{Excess: 9}}}); m.Shards[0].Aged != 5 {
		t.Fatalf("the shard has aged to %d", m.Shards[0].Aged)
	}
}

func TestAnAuthorIsListedForTheRetentionAfterItsLastSafeWrite(t *testing.T) {
	for _, retention := range []time.Duration{time.Second, time.Minute, 24 * time.Hour} {
		m := apply(withRetention(retention), Command{Authors: []access.Tenant{1}})
		var lastSafe time.Duration
		for len(m.Authors) > 0 && m.Age < 3*retention {
			if safe, _ := m.Protects(1); safe {
				lastSafe = m.Age + m.AgeStep() // The write may come just before the next step.
			}
			m = apply(m, Command{Advance: &Advance{From: m.Age}})
		}
		if len(m.Authors) > 0 || m.Age-lastSafe < retention {
			t.Errorf("with a retention of %v, the authors are %v at %v, and the last safe write was at %v", retention, m.Authors, m.Age, lastSafe)
		}
	}
}

func TestAMapWithoutAListTakesEveryTenantThatMayWriteForAnAuthor(t *testing.T) {
	root, app := access.Token{Serial: 1, Rights: access.All()}, access.Token{Serial: 2, Rights: access.Rights{Write: []string{"a/"}}}
	for name, c := range map[string]struct {
		other access.Token
		ring  bool
	}{
		"a reader":          {access.Token{Serial: 3, Rights: access.Rights{Read: []string{""}}}, true},
		"the same tenant's": {access.Token{Serial: 3, Sponsor: 2, Rights: app.Rights}, true},
		"a writer":          {access.Token{Serial: 3, Rights: access.Rights{Write: []string{"b/"}}}, false},
	} {
		m := withRetention(time.Hour)
		m.AuthorsKnown, m.Tokens = false, access.Tokens{Issued: 3, Live: []access.Token{root, app, c.other}}
		if m.MayShorten() != c.ring { // A node may start with a new limit, before anybody writes.
			t.Errorf("beside %s token, and before the first note, MayShorten is %t", name, !c.ring)
		}
		if m = apply(m, Command{Authors: []access.Tenant{2}}); m.MayShorten() != c.ring {
			t.Errorf("beside %s token, the authors are %v", name, m.Authors)
		}
	}
}
