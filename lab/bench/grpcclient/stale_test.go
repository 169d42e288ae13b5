package grpcclient

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

// After a call has ended, the appends to be resent stand at the front of those that are unsent.
func TestAnOverdueAppendEndsBehindOneThatIsToBeResent(t *testing.T) {
	now, ended := time.Now(), false
	p := &pipeline{unsent: []*request{
		{sequence: 1, made: now.Add(-time.Minute), deadline: now.Add(-30 * time.Second), done: func(*api.WriteResponse, error, bool) {}},
		{made: now.Add(-time.Minute), deadline: now.Add(-30 * time.Second), done: func(*api.WriteResponse, error, bool) { ended = true }},
	}}
	if p.dropStale(); !ended {
		t.Error("the overdue append has not ended")
	}
}

// A repeat is sent after requests that have later deadlines.
func TestAnOverdueAppendEndsBehindOneThatHasTimeLeft(t *testing.T) {
	ended := false
	p := &pipeline{sent: map[uint64]*request{
		0: {deadline: time.Now().Add(time.Hour)},
		1: {deadline: time.Now().Add(-time.Minute), done: func(*api.WriteResponse, error, bool) { ended = true }},
	}, next: 2}
	if p.endOverdue(); !ended {
		t.Error("the overdue append has not ended")
	}
}
