package transport

import (
	"context"
	"io"
	"net"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
)

// A Relay passes a client's connection on to a member that the client can't
// reach itself. See api.RelayPreamble.
type Relay struct {
	Dialer net.Dialer
	// IsMember keeps the node from being a proxy to anywhere else.
	IsMember func(ctx context.Context, addr string) bool
}

// Serve copies bytes both ways until either side ends.
func (r *Relay) Serve(ctx context.Context, client net.Conn) {
	client.SetReadDeadline(time.Now().Add(openingTimeout))
	line, err := readLine(client)
	client.SetReadDeadline(time.Time{})
	addr := strings.TrimPrefix(line, api.RelayPreamble)
	if err != nil || !r.IsMember(ctx, addr) {
		return
	}
	member, err := dial(ctx, &r.Dialer, addr, func() {})
	if err != nil {
		return
	}
	defer member.Close()

	go func() {
		io.Copy(member, client)
		member.Close()
	}()
	io.Copy(client, member)
}
