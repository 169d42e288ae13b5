package client

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
)

// NewLocal returns a client that has its session with a node in the same process, and has
// that node forward. It is how a node serves gRPC and HTTP, and is of no use to other programs.
// Config.Addrs must be that node's address alone.
func NewLocal(config Config, dial clientcore.LocalDialer) (*Client, error) {
	config.OnlyAddrs, config.local = true, dial
	return New(config)
}

// localLinks stands in for the sockets. There is one node, and so at most one link.
type localLinks struct {
	client *Client
	conn   clientcore.LocalConn
}

// useLocalNode changes a session's configuration and world, if the client has a local node.
func (c *Client) useLocalNode(config clientcore.Config, world clientcore.World) (clientcore.Config, clientcore.World) {
	if c.config.local == nil {
		return config, world
	}
	l := &localLinks{client: c}
	config.BoundStalledWork = true
	return config, clientcore.World{
		Now: world.Now, Rand: world.Rand, Log: world.Log,
		Dial:  l.dial,
		Send:  func(_ clientcore.LinkID, r *api.Request) { l.conn.Send(r) },
		Close: func(clientcore.LinkID) { l.conn.Close() },
	}
}

func (l *localLinks) dial(id clientcore.LinkID, _ string) {
	l.conn = l.client.config.local()
	go l.client.receiveLocal(id, l.conn)
}

// receiveLocal takes the lock once for all the answers that have gathered, until the link ends.
func (c *Client) receiveLocal(id clientcore.LinkID, conn clientcore.LocalConn) {
	for {
		responses, err := conn.Receive()
		c.mu.Lock()
		if err != nil {
			c.session.Broken(id, err)
			c.dispatch()
			return
		}
		for _, r := range responses {
			c.session.Receive(id, r)
		}
		c.noteReadiness()
		c.dispatch()
	}
}
