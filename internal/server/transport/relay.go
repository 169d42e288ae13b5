package transport

import (
	"context"
	"io"
	"net"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/socketio"
)

// A Relay passes a client's connection on to a member that the client can't
// reach itself. See api.RelayPreamble.
//
// It dials without TLS, and the client's own runs inside from end to end. So the
// member sees the client's credentials, and never this node's.
type Relay struct {
	Dialer net.Dialer
	// Admit keeps strangers out, and charges the relay to its caller. Unless it returns
	// nil, done is called at the end.
	Admit func(client *Conn, token string) (done func())
	// IsMember keeps the node from being a proxy to anywhere else.
	IsMember func(ctx context.Context, addr string) bool
}

// Serve copies bytes both ways until either side ends.
func (r *Relay) Serve(ctx context.Context, client *Conn) {
	client.SetReadDeadline(time.Now().Add(OpeningTimeout))
	line, err := readLine(client)
	client.SetReadDeadline(time.Time{})
	if err != nil {
		return
	}
	addr, token, _ := strings.Cut(strings.TrimPrefix(line, api.RelayPreamble), " ")
	done := r.Admit(client, token)
	if done == nil {
		return
	}
	defer done()
	if !r.IsMember(ctx, addr) {
		return
	}
	member, err := r.dial(ctx, addr)
	if err != nil {
		return
	}
	defer member.Close()
	socketio.DropUnsentOnClose(member)

	go func() {
		io.Copy(member, client)
		member.Close()
	}()
	io.Copy(client, member)
}

// dial makes one attempt, because the caller is charged for one socket to the member.
// A link's overlapping attempts take twenty while the member is silent, and that is
// just when all of its clients ask for relays. A client tries again by itself.
func (r *Relay) dial(ctx context.Context, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return r.Dialer.DialContext(ctx, "tcp", addr)
}
