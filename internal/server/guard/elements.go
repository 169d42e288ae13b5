package guard

import (
	"bytes"
	"net"

	"github.com/harborline/tideline/api"
)

// A few bytes on the wire can be a hundred once they are decoded. These are about what
// an event, an item of metadata, a line of HTTP's headers and a renewal take, however short.
const eventBytes, itemBytes, lineBytes, renewalBytes = 24, 64, 96, 96

// ElementBytes returns what a request to the public service holds beyond its encoded size.
func ElementBytes(request any) (total int) {
	switch r := request.(type) {
	case *api.AppendRequest:
		return eventBytes * len(r.GetEvents())
	case *api.AppendManyRequest:
		for _, one := range r.Appends {
			total += ElementBytes(one)
		}
	case *api.RenewManyRequest:
		return renewalBytes * len(r.Leases)
	case *api.ConsumeRequest:
		return itemBytes * (len(r.Resume.GetInHand()) + len(r.Resume.GetAcknowledged()))
	case *api.DiscoverRequest:
		return itemBytes * len(r.Meta)
	case interface{ GetRegistration() *api.Registration }:
		return itemBytes * len(r.GetRegistration().GetMeta())
	}
	return total
}

// CountLines returns a listener for HTTP, whose connections charge each line of an expected
// request. Headers are parsed as they arrive, before anything has seen a token.
func CountLines(inner net.Listener) net.Listener { return lineListener{inner} }

type lineListener struct{ net.Listener }

func (l lineListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return lineCounter{conn, ConnUnder(conn)}, nil
}

// A lineCounter is a connection as the HTTP server sees it, inside any TLS.
type lineCounter struct {
	net.Conn
	under *Conn
}

// NetConn is for ConnUnder.
func (c lineCounter) NetConn() net.Conn { return c.Conn }

func (c lineCounter) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.under.receive(lineBytes * bytes.Count(p[:n], []byte{'\n'}))
	return n, err
}
