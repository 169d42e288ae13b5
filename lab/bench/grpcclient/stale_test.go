package grpcclient

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/knownbug"
)

// After a call has ended, the appends to be resent stand at the front of those that are unsent.
func TestAnOverdueAppendEndsBehindOneThatIsToBeResent(t *testing.T) {
	if knownbug.Expect(t, "grpc-appends-end-late-under-overload", "the overdue append has not ended") {
		return
	}
	now, ended := time.Now(), false
	p := &pipeline[*api.AppendRequest]{unsent: []*request[*api.AppendRequest]{
		{sequence: 1, made: now.Add(-time.Minute), deadline: now.Add(-30 * time.Second), done: func(*api.WriteResponse, error, bool) {}},
		{made: now.Add(-time.Minute), deadline: now.Add(-30 * time.Second), done: func(*api.WriteResponse, error, bool) { ended = true }},
	}}
	if p.dropStale(); !ended {
		t.Error("the overdue append has not ended")
	}
}
