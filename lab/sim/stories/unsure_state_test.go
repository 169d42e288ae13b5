package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories the survivor of a recovery has a change of state that the lost nodes had dropped.

func TestARecoveryErasesNoStreamByADeletionThatWasRefused(t *testing.T) {
	s := begin(t, sim.Config{PackRecords: 3})
	last := s.client.Append(orders, "everywhere").Must().Response.Offset + 1
	survivor, _ := s.deposeWith(&api.Write{Name: orders, IfNext: &last, Command: &api.Command{Operation: api.OpDeleteStream}})
	majority := s.NewGatewayOf(s.Writer(0))
	majority.Append(orders, "came first").Must()
	s.expectError(majority.Delete(orders, &last), clientcore.ErrRefused, clientcore.ErrConflict)
	s.rebuildFrom(survivor)

	s.Run(time.Minute) // A purge would be over.
	s.replaceEveryDisk()
	entries, _ := s.surviving(orders)
	s.expectList(payloads(entries), "everywhere")
	s.client.Delete(orders, nil).Must()
	s.untilPurged(orders, 1)
}

func TestARecoveryKeepsAnUnsureDeletionThatHadNoCondition(t *testing.T) {
	s := begin(t, sim.Config{PackRecords: 3})
	s.save("secret")
	survivor, _ := s.deposeWith(&api.Write{Name: orders, Command: &api.Command{Operation: api.OpDeleteStream}})
	s.rebuildFrom(survivor)
	s.untilPurged(orders, 1)
}

func TestARevisionTakesNoUnsureValueForTheOneThatItNames(t *testing.T) {
	put := func(value string, replaces uint64) *api.Write {
		return &api.Write{Name: "owner", Cursor: []byte(value), Revision: &replaces}
	}
	s := begin(t, sim.Config{})
	survivor, _ := s.deposeWith(put("stranded", 0))
	own := s.NewGatewayOf(s.Writer(0)).Write(put("at the same offset", 0)).Must().Response.Offset + 1
	s.rebuildFrom(survivor)

	s.expectError(s.client.Write(put("misled", own)), clientcore.ErrRefused, clientcore.ErrConflict)
	read := s.client.Lookup(0, &api.Filter{Kind: api.Filter_CURSOR, Name: "owner"}, 0).Must().Response
	s.Writer(0).Crash()
	next := s.client.Write(put("aware", read.Revision)).Must().Response.Offset + 1
	s.expect(own < read.Revision && read.Revision < next, "the revisions were %d, %d and %d", own, read.Revision, next)
}
