package shardmap

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

func TestNoStateIsRemadeFromWhereAnEarlierReleaseHasRemovedTrims(t *testing.T) {
	m := Found(1, []Member{{ID: 1}, {ID: 2}, {ID: 3}}, 1, Settings{Retention: time.Hour, Version: api.ClusterVersionHeaders})
	m = m.Apply(2, 1, Command{Namespace: &NamespaceChange{To: Namespace{Prefix: "ledger/", Retention: 24 * time.Hour}}})
	s := m.edit(0)
	s.Saved = 100
	m.setAged(s, []record.Offset{40, 0})
	m = m.Apply(3, 1, Command{Upgrade: &Upgrade{To: api.ClusterVersionCertain, Members: []NodeID{1, 2, 3}}})
	m.setAged(m.edit(0), []record.Offset{70, 0})
	if from := m.Shards[0].RemakeFrom(); from != 40 {
		t.Errorf("it would be remade from %d", from)
	}
}
