package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
)

// A refusingConn stores every registration as incarnation 7, behind six others, and refuses the requests that refuses picks.
type refusingConn struct {
	fakeConn
	refuses func(*api.Request) bool
}

func (c refusingConn) Send(r *api.Request) {
	switch {
	case c.refuses(r):
		c.answers <- &api.Response{Id: r.Id, Code: api.Code_DENIED, Message: api.TooManyWatches}
	case r.Write != nil:
		c.answers <- &api.Response{Id: r.Id, Offset: 6}
	case r.Lookup != nil:
		c.answers <- &api.Response{Id: r.Id, Snapshot: contenders(7, 10*time.Second)}
	default:
		c.fakeConn.Send(r)
	}
}

func TestALockCallThatHasAPlaceIsNotRefused(t *testing.T) {
	for name, refuses := range map[string]func(*api.Request) bool{
		"its watch":   func(r *api.Request) bool { return r.Subscribe != nil },
		"its look-up": func(r *api.Request) bool { return r.Lookup != nil },
	} {
		synctest.Test(t, func(t *testing.T) {
			c := clientOf(t, func(conn fakeConn) clientcore.LocalConn { return refusingConn{conn, refuses} })
			line, leave := new(lockLines).enter(c, openAccount(t), "job")
			defer leave()
			place, err := lock(t.Context(), line, &api.LockRequest{Lock: "job"})
			if err != nil || place.Held || place.Token != 7 || place.Ticket == "" {
				t.Fatalf("without %s, the first call got %v, %v", name, place, err)
			}
			again, err := lock(t.Context(), line, &api.LockRequest{Lock: "job", Ticket: place.Ticket, Token: place.Token})
			if want := map[string]codes.Code{"its look-up": codes.Unavailable}[name]; status.Code(err) != want || again.GetHeld() {
				t.Errorf("without %s, a renewal got %v, %v", name, again, err)
			}
		})
	}
}
