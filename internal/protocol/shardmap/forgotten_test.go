package shardmap

import (
	"testing"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/knownbug"
)

// These recoveries go on from a map that lacks something which only the lost disks knew.

func TestASecondRecoveryGoesOnAboveTheFirstThoughEveryClockIsBehind(t *testing.T) {
	if knownbug.Expect(t, "fencing-tokens-go-back-with-the-clocks", `offset \d+ came after \d+`) {
		return
	}
	const day = 1_800_000_000
	stale := Found(1, []Member{{ID: 1, Addr: "a"}, {ID: 2, Addr: "b"}, {ID: 3, Addr: "c"}}, 1, Settings{})
	recoverAt := func(history uint64, unixSeconds int64) Segment {
		return guess(stale.Recover(Recovery{History: history, UnixSeconds: unixSeconds}), unixSeconds).Shards[0].Open()
	}
	if first, second := recoverAt(1, day), recoverAt(3, day-3600); second.Start <= first.Start {
		t.Errorf("offset %d came after %d", second.Start, first.Start)
	}
}

func TestARecoveryThatKeepsTheTokensRevivesNone(t *testing.T) {
	if knownbug.Expect(t, "kept-tokens-include-a-revoked-one", `the revoked token works again`) {
		return
	}
	text := access.Text(1, 1, "leaked")
	stale := Found(1, []Member{{ID: 1, Addr: "a"}, {ID: 2, Addr: "b"}, {ID: 3, Addr: "c"}}, 1, Settings{})
	stale = stale.Apply(2, 1, Command{Tokens: &access.Change{Create: &access.Token{Serial: 1, Hash: access.Hash(text)}}})
	works := func(m *Map) bool {
		_, err := m.Tokens.Verify(1, text)
		return err == nil
	}
	if lost := stale.Apply(3, 1, Command{Tokens: &access.Change{Revoke: 1}}); !works(stale) || works(lost) {
		t.Fatal("the token was not made and revoked")
	}
	if works(stale.Recover(Recovery{History: 1, KeepTokens: true})) {
		t.Error("the revoked token works again")
	}
}
