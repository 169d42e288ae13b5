package access

import (
	"slices"
	"testing"
)

// lineage has tokens from before makers were recorded, and then newer ones.
func lineage() (tokens Tokens) {
	team, other := Rights{Admin: []string{"team/"}}, Rights{Admin: []string{"other/"}}
	for _, t := range []Token{
		{Name: "old reader", Rights: Rights{Read: []string{""}}},
		{Name: "old root", Rights: All()},
		{Name: "old team", Rights: team},
		{Name: "old twin", Rights: team},
		{Name: "old lead", Rights: Rights{Admin: []string{"team/a/"}}, Sponsor: 3},
		{Name: "old peer", Rights: Rights{Read: []string{"team/b/"}}, Sponsor: 3},
		{Name: "root", Rights: All(), Maker: new(NoToken)},
		{Name: "other", Rights: other, Maker: new(TokenID(7))},
		{Name: "deputy", Rights: other, Maker: new(TokenID(8)), Sponsor: 8},
		{Name: "intern", Rights: other, Maker: new(TokenID(9)), Sponsor: 8},
		{Name: "hire", Rights: Rights{Read: []string{"team/a/"}}, Maker: new(TokenID(5)), Sponsor: 3},
	} {
		t.Serial = tokens.Issued + 1
		tokens = tokens.Apply(Change{Create: &t})
	}
	return tokens
}

func names(tokens []Token) (names []string) {
	for _, t := range tokens {
		names = append(names, t.Name)
	}
	return names
}

func TestDescendantsAreExactWhereMakersAreKnownAndOtherwiseAllThatCouldBe(t *testing.T) {
	want := map[string][]string{
		"old root": {"old team", "old twin", "old lead", "old peer", "hire"},
		"old team": {"old lead", "old peer", "hire"},
		"old lead": {"hire"},
		"root":     {"other", "deputy", "intern"},
		"other":    {"deputy", "intern"},
		"deputy":   {"intern"},
	}
	tokens := lineage()
	for _, token := range tokens.Live {
		if got := names(tokens.Descendants(token.Serial)); !slices.Equal(got, want[token.Name]) {
			t.Errorf("%s has the descendants %q, not %q", token.Name, got, want[token.Name])
		}
	}
}

func TestARevocationDoesWithDescendantsWhatItSays(t *testing.T) {
	const other = 8
	for descent, gone := range map[Descent]int{KeepDescendants: 1, RevokeDescendants: 3, OnlyWithoutDescendants: 0} {
		before := lineage()
		after := before.Apply(Change{Revoke: other, Descendants: descent})
		if after.Spent() != uint64(gone) || (after.Find(other) == nil) != (gone > 0) {
			t.Errorf("choice %d left %q", descent, names(after.Live))
		}
		if *before.Find(other + 1).Maker != other {
			t.Errorf("choice %d changed the tokens that it was applied to", descent)
		}
	}
}

func TestRevokingTheTokenBetweenHidesNoDescendant(t *testing.T) {
	for _, c := range []struct {
		ancestor, between TokenID
		want              string
	}{{8, 9, "intern"}, {3, 5, "hire"}} {
		tokens := lineage().Apply(Change{Revoke: c.between})
		if got := names(tokens.Descendants(c.ancestor)); !slices.Contains(got, c.want) {
			t.Errorf("token %d has the descendants %q, without %s", c.ancestor, got, c.want)
		}
	}
}

func TestATokenKeepsNoDescendantThatItsNodeHasYetToSee(t *testing.T) {
	const intern = TokenID(10)
	behind := lineage()
	change, err := behind.AsRevokedBy(Change{Revoke: intern, Descendants: KeepDescendants}, intern)
	if err != nil || behind.Apply(change).Find(intern) != nil {
		t.Fatalf("a token without descendants can't revoke itself: %v", err)
	}
	child := Token{Serial: behind.Issued + 1, Name: "child", Rights: Rights{Read: []string{"other/"}}, Maker: new(intern), Sponsor: 8}
	if behind.Apply(Change{Create: &child}).Apply(change).Find(intern) == nil {
		t.Error("the token revoked itself, and kept its child")
	}
}
