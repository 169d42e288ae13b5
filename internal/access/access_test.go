package access

import (
	"errors"
	"fmt"
	"testing"
)

func TestALateRepeatDoesNotBringATokenBack(t *testing.T) {
	const cluster = 0xc1
	text, next := Text(cluster, 1, "secret"), Text(cluster, 2, "secret")
	create := Change{Create: &Token{Serial: 1, Hash: Hash(text)}}
	expect := func(tokens Tokens, text string, want error) {
		t.Helper()
		if _, err := tokens.Verify(cluster, text); !errors.Is(err, want) {
			t.Errorf("%q got %v, want %v", text, err, want)
		}
	}

	created := Tokens{}.Apply(Change{Revoke: 1}).Apply(create).Apply(create)
	revoked := created.Apply(Change{Revoke: 1}).Apply(create)
	expect(created, text, nil)
	expect(created, text+"x", ErrWrong)
	expect(created, Text(cluster+1, 9, "secret"), ErrWrong)
	expect(created, "", ErrMissing)
	expect(revoked, text, ErrWrong)
	expect(revoked, next, ErrTooNew)
	expect(revoked.Apply(Change{Create: &Token{Serial: 2, Hash: Hash(next)}}).Apply(Change{Revoke: 1}), next, nil)
}

func TestAdminsOfPrefixesLeaveRoomForOtherTokens(t *testing.T) {
	var tokens Tokens
	create := func(sponsor Tenant) error {
		serial := tokens.Issued + 1
		next := Token{Serial: serial, Name: fmt.Sprint(serial), Hash: Hash(""), Rights: Rights{Read: []string{"a/"}}, Sponsor: sponsor}
		err := tokens.CheckNext(next)
		if err == nil {
			tokens = tokens.Apply(Change{Create: &next})
		}
		return err
	}
	for create(1) == nil {
	}
	if err := create(2); err != nil {
		t.Errorf("one tenant left no room for another: %v", err)
	}
	for sponsor := range Tenant(20) {
		for create(sponsor+1) == nil {
		}
	}
	if err := create(0); err != nil {
		t.Errorf("the tenants left no room for the cluster's admin: %v", err)
	}
}

func TestACreationThatSkipsSerialsIsCheckedAgainWhenItIsApplied(t *testing.T) {
	var tokens Tokens
	for _, token := range []Token{{Serial: 1, Name: "a"}, {Serial: 16, Name: "a"}, {Serial: 10, Name: "b"}, {Serial: 2, Name: "late"}} {
		tokens = tokens.Apply(Change{Create: &token})
	}
	if tokens.Issued != 10 || len(tokens.Live) != 2 || tokens.Find(10) == nil {
		t.Errorf("the tokens are %+v", tokens)
	}
}

func TestACreationThatTakesAnySerialIsMadeOnlyOnce(t *testing.T) {
	before := Tokens{}.Apply(Change{Create: &Token{Serial: 1, Name: "maker"}}).Apply(Change{Create: &Token{Serial: 2, Name: "rival"}})
	create := Change{Create: &Token{Serial: 2, Name: "overtaken", Maker: new(TokenID(1)), AnySerial: true, Hash: Hash(Text(7, 0, "secret"))}}
	tokens := before.Apply(create)
	for text, want := range map[string]error{Text(7, 3, "secret"): nil, Text(7, 3, "other"): ErrWrong, Text(7, 2, "secret"): ErrWrong, Text(7, 0, "secret"): ErrWrong} {
		if _, err := tokens.Verify(7, text); err != want {
			t.Errorf("%s got %v", text, err)
		}
	}
	if before.Find(1).LastMade != 0 {
		t.Error("the earlier tokens were modified")
	}
	if tokens = tokens.Apply(Change{Revoke: 3}).Apply(create); len(tokens.Live) != 2 {
		t.Errorf("a late repeat left %v", tokens.Live)
	}
}

func TestACreationThatLosesItsNameIsSettled(t *testing.T) {
	before := Tokens{}.Apply(Change{Create: &Token{Serial: 1, Name: "maker"}}).Apply(Change{Create: &Token{Serial: 2, Name: "wanted"}})
	loser := Token{Serial: 2, Name: "wanted", Maker: new(TokenID(1)), AnySerial: true}
	if tokens := before.Apply(Change{Create: &loser}); !tokens.Outdated(loser) || len(tokens.Live) != 2 || before.Outdated(loser) {
		t.Errorf("its maker can't tell that it is over: %+v", tokens)
	}
}
