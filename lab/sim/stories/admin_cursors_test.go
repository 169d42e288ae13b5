package stories

import (
	"fmt"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/lab/sim"
)

func TestAnAdminsCursorsLeaveRoomForAnotherToken(t *testing.T) {
	const admin, tenant = 1, 2
	s := begin(t, sim.Config{})
	s.WaiveLost() // The checkers know nothing of tokens.
	s.ChangeTokens(access.Change{Create: &access.Token{Serial: admin, Name: "admin", Rights: access.All()}})
	s.ChangeTokens(access.Change{Create: &access.Token{Serial: tenant, Name: "tenant"}})
	var producer uint64
	save := func(conn *sim.Conn) api.Code {
		producer++
		w := &api.Write{Producer: producer, Sequence: 1, Floor: 1, Name: fmt.Sprintf("%04d", producer), Cursor: largestCursor}
		return conn.Send(&api.Request{Write: w}).Wait().Code
	}
	for conn := s.DialWithToken(s.Writer(0), admin, admin); save(conn) == api.Code_OK; {
	}
	code := save(s.DialWithToken(s.Writer(0), tenant, tenant))
	s.expect(code == api.Code_OK, "another token's first cursor got %v", code)
}
