package shardmap

import (
	"testing"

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

	forgotten := guess(stale.Recover(Recovery{UnixSeconds: day}), day)
	for minutes := range int64(3) {
		forgotten = guess(forgotten, day+60*(minutes+1))
	}
	first := forgotten.Shards[0].Open()
	second := guess(stale.Recover(Recovery{UnixSeconds: day + 240}), day+240).Shards[0].Open()
	if second.Start <= first.Start || second.Epoch <= first.Epoch {
		t.Errorf("epoch %d from offset %d came after epoch %d from offset %d", second.Epoch, second.Start, first.Epoch, first.Start)
	}

	if next := guess(forgotten, 0).Shards[0].Open(); next.Start < first.Start+guessedOffsets {
		t.Errorf("with a clock that is behind, offset %d came after %d", next.Start, first.Start)
	}
}

// Neither history knows of the other, so only the operator can put the second above the first.
func TestARecoveryGoesOnAboveOneThatItHasForgottenIfItIsToldOfIt(t *testing.T) {
	const day = 1_800_000_000
	stale := Found(1, []Member{{ID: 1, Addr: "a"}, {ID: 2, Addr: "b"}, {ID: 3, Addr: "c"}}, 1, Settings{})
	first := guess(stale.Recover(Recovery{History: 1, UnixSeconds: day}), day).Shards[0].Open()
	second := guess(stale.Recover(Recovery{History: 3, UnixSeconds: day - 60, Above: uint64(first.Start)}), day-60)
	if start := second.Shards[0].Open().Start; start <= first.Start {
		t.Errorf("offset %d came after %d", start, first.Start)
	}
}

func TestOnlyACursorFromBeyondAForkOrFromASiblingDiverges(t *testing.T) {
	const day, child, grandchild, sibling = 1_800_000_000, 11, 13, 15
	replicas := []Replica{{Node: 1}, {Node: 2}}
	recoverAt := func(m *Map, history uint64, sure record.Offset) (*Map, record.Offset) {
		m = m.Recover(Recovery{History: history, UnixSeconds: day})
		m = m.Apply(m.Version+1, m.Term, Command{Closes: []Close{{Epoch: m.Shards[0].Open().Epoch, End: sure + 2, Sure: sure, Replicas: replicas}}})
		return m, m.Shards[0].Open().Start
	}
	m := Found(1, []Member{{ID: 1, Addr: "a"}, {ID: 2, Addr: "b"}, {ID: 3, Addr: "c"}}, 1, Settings{})
	m, first := recoverAt(m.Apply(2, 1, Command{Closes: []Close{{Replicas: replicas}}}), child, 10)
	m, second := recoverAt(m, grandchild, first+5)
	for _, c := range []struct {
		history      uint64
		cursor, want record.Offset // 0 if it doesn't diverge.
	}{
		{0, 10, 0}, {0, 11, first}, {0, first + 3, first}, {0, second + 3, first},
		{child, 10, 0}, {child, first + 5, 0}, {child, first + 6, second},
		{grandchild, 11, 0}, {grandchild, second + 3, 0},
		{sibling, 7, 7}, {sibling, first - 1, first}, {sibling, second + 3, second},
	} {
		if next, diverges := m.Diverges(0, c.history, c.cursor); next != c.want || diverges != (c.want != 0) {
			t.Errorf("offset %d of history %d goes on at %d (%t), want %d", c.cursor, c.history, next, diverges, c.want)
		}
	}
}

func TestACursorFromAMistakenRecoverySkipsNothingOfTheParent(t *testing.T) {
	const child = 11
	parent := cluster(3, 1, 1)
	parent.Shards[0].Horizon = 4
	if next, diverges := parent.Diverges(0, child, 1<<47); next != 4 || !diverges {
		t.Errorf("the cursor goes on at %d (%t), want the horizon", next, diverges)
	}
}

func TestASecondRebuildReusesNoPositionThoughItsClockIsNoLater(t *testing.T) {
	const day = 1_800_000_000
	stale := Found(1, []Member{{ID: 1, Addr: "a"}, {ID: 2, Addr: "b"}, {ID: 3, Addr: "c"}}, 1, Settings{})
	stale = stale.Recover(Recovery{UnixSeconds: day})
	first := guess(stale, 0).Shards[0].Open()
	for _, clock := range []int64{day, day - 3600, 0} {
		second := guess(stale.Recover(Recovery{UnixSeconds: clock}), 0).Shards[0].Open()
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
