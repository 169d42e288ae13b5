package grpcclient

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
)

// renewElsewhere makes single calls to one node after another, until the renewal has a final answer.
// The client's other work stays where it is.
func (c *Client) renewElsewhere(r *request[*api.LeaseRequest]) {
	ctx, cancel := context.WithDeadline(c.withToken(c.life), r.deadline)
	defer cancel()
	for i := rand.N(len(c.config.Addrs)); ; i++ {
		err := c.renewAt(ctx, c.config.Addrs[i%len(c.config.Addrs)], r.body)
		code := status.Code(err)
		r.doubtful = err != nil && (r.doubtful || !isRefusal(code))
		if err == nil || !worthRepeating(code) || time.Until(r.deadline) <= retryPause || !sleep(ctx, retryPause) {
			r.done(nil, err, r.doubtful)
			return
		}
	}
}

func (c *Client) renewAt(ctx context.Context, addr string, lease *api.LeaseRequest) error {
	conn, err := c.spare(addr)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, renewalTry)
	defer cancel()
	_, err = api.NewTidelineClient(conn).Renew(ctx, lease)
	return err
}

// spare returns a connection to addr that carries no pipeline, and lasts until the client is closed.
func (c *Client) spare(addr string) (*grpc.ClientConn, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if conn := c.spares[addr]; conn != nil {
		return conn, nil
	}
	conn, err := c.dial(addr)
	if err == nil {
		c.spares[addr] = conn
		context.AfterFunc(c.life, func() { conn.Close() })
	}
	return conn, err
}
