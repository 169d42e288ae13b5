package shardmap

import (
	"testing"

	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/record"
)

// guess accepts the loss of shard 0's open epoch at a time, and closes it five records in.
func guess(m *Map, unixSeconds int64) *Map {
	open := m.Shards[0].Open()
	m = m.Apply(m.Version+1, m.Term, Command{Losses: []Loss{{Epoch: open.Epoch}}, UnixSeconds: unixSeconds})
	replicas := []Replica{{Node: 1}, {Node: 2}}
	return m.Apply(m.Version+1, m.Term, Command{Closes: []Close{{Epoch: open.Epoch, End: open.Start + 5, Replicas: replicas}}})
}

func TestARebuildGoesOnAboveTheLossesThatItHasForgotten(t *testing.T) {
	const day = 1_800_000_000
	stale := Found(1, []Member{{ID: 1, Addr: "a"}, {ID: 2, Addr: "b"}, {ID: 3, Addr: "c"}}, 1, Settings{})
	stale = stale.Apply(2, 1, Command{Closes: []Close{{Replicas: []Replica{{Node: 1}, {Node: 2}}}}})

	forgotten := guess(stale.Rebuild(1, nil, Order{UnixSeconds: day}), day)
	for minutes := range int64(3) {
		forgotten = guess(forgotten, day+60*(minutes+1))
	}
	first := forgotten.Shards[0].Open()
	second := guess(stale.Rebuild(1, nil, Order{UnixSeconds: day + 240}), day+240).Shards[0].Open()
	if second.Start <= first.Start || second.Epoch <= first.Epoch {
		t.Errorf("epoch %d from offset %d came after epoch %d from offset %d", second.Epoch, second.Start, first.Epoch, first.Start)
	}

	if next := guess(forgotten, 0).Shards[0].Open(); next.Start < first.Start+guessedOffsets {
		t.Errorf("with a clock that is behind, offset %d came after %d", next.Start, first.Start)
	}
}

// The surviving map has the first rebuild, and lacks the epochs that were opened after it.
func TestARebuildGoesOnAboveOneThatItHasForgottenThoughItsClockIsBehind(t *testing.T) {
	if knownbug.Expect(t, "second-rebuild-with-a-wrong-clock", `offset \d+ came after`) {
		return
	}
	const day = 1_800_000_000
	stale := Found(1, []Member{{ID: 1, Addr: "a"}, {ID: 2, Addr: "b"}, {ID: 3, Addr: "c"}}, 1, Settings{})
	first := guess(stale.Rebuild(1, nil, Order{UnixSeconds: day}), day).Shards[0].Open()
	second := guess(stale.Rebuild(1, nil, Order{UnixSeconds: day - 60}), day-60).Shards[0].Open()
	if second.Start <= first.Start {
		t.Errorf("offset %d came after %d", second.Start, first.Start)
	}
}

func TestASecondRebuildReusesNoPositionThoughItsClockIsNoLater(t *testing.T) {
	const day = 1_800_000_000
	stale := Found(1, []Member{{ID: 1, Addr: "a"}, {ID: 2, Addr: "b"}, {ID: 3, Addr: "c"}}, 1, Settings{})
	stale = stale.Rebuild(1, nil, Order{UnixSeconds: day})
	first := guess(stale, 0).Shards[0].Open()
	for _, clock := range []int64{day, day - 3600, 0} {
		second := guess(stale.Rebuild(1, nil, Order{UnixSeconds: clock}), 0).Shards[0].Open()
		if second.Start < first.Start+guessedOffsets || second.Epoch < first.Epoch+guessedEpochs {
			t.Errorf("at %d, epoch %d from offset %d came after epoch %d from offset %d", clock, second.Epoch, second.Start, first.Epoch, first.Start)
		}
	}
}

// A shard is ahead of the clock after a fixed skip, until the clock overtakes it.
func TestAClockThatIsBarelyAheadOfAShardStillSkipsFar(t *testing.T) {
	const day = 1_800_000_000
	m := Found(1, []Member{{ID: 1, Addr: "a"}, {ID: 2, Addr: "b"}, {ID: 3, Addr: "c"}}, 1, Settings{})
	end := record.Offset(floorAt(day)) - 10
	m = m.Apply(2, 1, Command{Closes: []Close{{End: end - 5, Replicas: []Replica{{Node: 1}, {Node: 2}}}}})
	if next := guess(m, day).Shards[0].Open().Start; next < end+floorPerSecond {
		t.Errorf("only %d offsets were skipped", next-end)
	}
}
