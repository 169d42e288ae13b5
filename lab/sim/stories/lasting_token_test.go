package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/lab/sim"
)

// Nodes refuse to make such a token, but a2e46cfa made them.
func TestALastingTokenGoesOnWhenItsMakerExpires(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{})
	maker := s.Map().Tokens.Issued + 1
	s.ChangeTokens(access.Change{Create: &access.Token{
		Serial: maker, Name: "maker", Rights: access.All(), Maker: new(access.NoToken), ExpiresMs: s.TimeOfDay().Add(10 * time.Second).UnixMilli(),
	}})
	s.ChangeTokens(access.Change{Create: &access.Token{Serial: maker + 1, Name: "lasting", Rights: access.All(), Maker: &maker}})
	s.expect(s.accepts(s.Leader(), maker), "the story is not staged")
	s.RunUntil(time.Hour, func() bool { return s.Map().Tokens.Find(maker) == nil })
	s.Run(5 * time.Second)
	for _, n := range s.Nodes {
		s.expect(!s.accepts(n, maker), "%v accepts the token that has expired", n)
		s.expect(s.accepts(n, maker+1), "%v refuses the lasting token", n)
	}
}
