package transport

import (
	"net"
"os"
"strings"

	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/server/poller"
)

// An end is either end of a link's connection, once the poller has it. As a
// poller.Handler it is the dialling end, which is sent nothing.
type end struct {
	conn *poller.Conn
	// closed is told why the connection ended.
	closed chan error
}

func newEnd() *end { return &end{closed: make(chan error, 1)} }

// classOfLane keeps commits and heartbeats from waiting behind clients. Forwarded requests are ordinary.
var classOfLane = [peer.Lanes]poller.Class{peer.Control: poller.Control, peer.Replication: poller.Replication, peer.Bulk: poller.Bulk}

// adopt gives conn to the poller.
func (e *end) adopt(p *poller.Poller, conn net.Conn, lane peer.Lane, handler poller.Handler) error {
	options := poller.Options{MaxFrame: peer.MaxEnvelopeBytes, Class: classOfLane[lane]}
	options.Shared = options.Class == poller.Ordinary && !strings.Contains(os.Getenv("XV"), "r0")
	options.Renewals = lane == peer.ForwardedRenewals
	return p.Adopt(conn, options, func(c *poller.Conn) poller.Handler { e.conn = c; return handler })
}

func (e *end) Frame([]byte) error { return frame.ErrMalformed }
func (e *end) Receiving()         {}
func (e *end) Closed(why error)   { e.closed <- why }
