package client

import (
	"bytes"
	"context"
	"net"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/datagram"
	"github.com/harborline/tideline/internal/socketio"
)

// leastDatagramBytes is what a request is padded to, since a node answers with no more than it got.
const leastDatagramBytes = 160

// A datagramSocket carries a link's datagrams. The session decides what goes that way.
type datagramSocket struct {
	conn *socketio.Conn
	keys *datagram.Keys
	// number is that of the last request, and is guarded by the client's lock.
	number uint64
}

// acceptDatagrams takes a node's offer. If anything fails, the link goes on without datagrams.
func (l *link) acceptDatagrams(ctx context.Context, offer *api.DatagramOffer) {
	secret, err := datagram.Export(l.conn.Conn)
	if err == nil && secret == nil {
		secret = offer.Secret
	}
	if len(secret) != datagram.SecretBytes {
		return
	}
	conn, err := l.client.config.DialDatagrams(ctx, l.conn.RemoteAddr().String())
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	socket := &datagramSocket{conn: socketio.New(conn), keys: datagram.ClientKeys(offer.Session, (*[datagram.SecretBytes]byte)(secret))}
	l.datagrams.Store(socket)
	defer l.datagrams.Store(nil)

	var seen datagram.Window
	_ = socket.conn.ReadAll(func(b []byte) error {
		_, message, err := socket.keys.Open(b, &seen)
		r := new(api.Response)
		if err == nil && r.Decode(bytes.Clone(message)) == nil {
			c := l.client
			c.mu.Lock()
			c.session.ReceiveDatagram(l.id, r)
			c.dispatch()
		}
		return nil
	})
}

// sendDatagram implements session.World.SendDatagram.
func (l *link) sendDatagram(r *api.Request) bool {
	socket := l.datagrams.Load()
	if socket == nil || datagram.Size(r.SizeVT()) > datagram.MaxBytes {
		return false
	}
	least := leastDatagramBytes
	if r.Ping {
		least = datagram.MaxBytes
	}
	buffer := scratch.Get().(*[]byte)
	defer scratch.Put(buffer)
	socket.number++
	*buffer = socket.keys.Seal((*buffer)[:0], socket.number, r, least)
	return socket.conn.TryWrite(*buffer) == len(*buffer)
}

func dialUDP(ctx context.Context, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "udp", addr)
}
