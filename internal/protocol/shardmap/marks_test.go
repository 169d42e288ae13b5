package shardmap

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

func TestAFirstRetentionAfterForeverHidesOldEventsAtOnce(t *testing.T) {
	const day = 24 * time.Hour
	m := Found(1, threeMembers, 1, Settings{Retention: api.Forever, Version: api.ClusterVersionCertain})
	for m.Age < 30*day {
		m = m.Apply(m.Version+1, 1, Command{Progress: []Progress{{Commit: 1 + record.Offset(m.Age/time.Second)}}, Advance: &Advance{From: m.Age}})
	}
	marks := len(m.Shards[0].Marks)
	m = m.Apply(m.Version+1, 1, Command{Namespace: &NamespaceChange{To: Namespace{Retention: day}}})
	if left := m.Age - time.Duration(m.Shards[0].Aged)*time.Second; left < day || left > 2*day || marks > 50 {
		t.Errorf("with %d marks, the events of %v are left", marks, left)
	}
}

func TestNamespacesThatComeAndGoChangeNoOthersRetention(t *testing.T) {
	const retention = time.Hour
	for _, first := range []bool{false, true} {
		m, gone := Found(1, threeMembers, 1, Settings{Retention: retention, Version: api.ClusterVersionCertain}), first
		apply := func(c Command) { m = m.Apply(m.Version+1, 1, c) }
		toggle := func() {
			apply(Command{Namespace: &NamespaceChange{Revision: m.TableRevision, To: Namespace{Prefix: "job/", Retention: time.Minute, Removed: gone}}})
			gone = !gone
		}
		toggle()
		apply(Command{Progress: []Progress{{Commit: 10}}, Advance: &Advance{From: m.Age}})
		marked := m.Age
		for m.Shards[0].GivenUpIn(0) == 0 && m.Age < 3*retention {
			toggle()
			apply(Command{Advance: &Advance{From: m.Age}})
		}
		if kept := m.Age - marked; kept < retention+timing.CursorSlack || kept > retention+retention/8 {
			t.Errorf("the records were kept for %v", kept)
		}
	}
}
