// Package floor is the least that a cluster can do for the session protocol: receive, replicate,
// sync, answer and deliver. It is the yardstick for what real nodes cost, and nothing to store data in.
//
// A node has no index, history, memory of retries, expiry, failover, limits, credit or TLS, and
// never reads its log. Node i writes the shards whose number leaves i when divided by the number
// of nodes, and the next two nodes follow it.
//
// One goroutine does all but the disk's work, in rounds. A round's requests make one batch,
// whatever their shards. It is answered once any two of its three copies are synced.
package floor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/bench/netloop"
)

// Procs is the GOMAXPROCS for a node on any number of CPUs: one for its rounds, one for its disk, and two to spare.
const Procs = 4

const (
	copies = 3
	// roundGap is the least time between two rounds, so that requests share system calls and syncs.
	roundGap = time.Millisecond
	// clusterID is the same for every floor.
	clusterID = 1
)

// Config describes one node.
type Config struct {
	// Addrs are those of all the nodes, at least three, and Index is this one's.
	Addrs    []string
	Index    int
	Listener net.Listener
	Shards   int
	Log      Log
}

type node struct {
	Config
	sockets  *netloop.Loop
	accepted chan greeting
	disk     *disk
	now      time.Time
	failure  error

	replication
	open  *batch   // Takes this round's requests.
	sent  []*batch // Those that are not yet committed, oldest first.
	spare []*batch

	shards []shard
	watches
	scratch
}

// A greeting is a new connection, and its first bytes.
type greeting struct {
	conn     net.Conn
	preamble string
}

// Serve runs a node until ctx ends, or its disk or a link to a peer fails. It closes the listener.
func Serve(ctx context.Context, config Config) (err error) {
	defer config.Listener.Close()
	if len(config.Addrs) < copies {
		return fmt.Errorf("the floor needs at least %d nodes", copies)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n := &node{Config: config, accepted: make(chan greeting, 1024), open: new(batch), shards: make([]shard, config.Shards)}
	if n.sockets, err = netloop.New(); err != nil {
		return err
	}
	defer n.sockets.Close()
	n.disk = startDisk(ctx, config.Log)
	go n.accept(ctx)
	if err := n.dialFollowers(ctx); err != nil {
		return err
	}

	for ctx.Err() == nil && n.failure == nil {
		n.round()
		for next := n.now.Add(roundGap); time.Now().Before(next); {
			netloop.Sleep(time.Until(next))
		}
	}
	return n.failure
}

func (n *node) round() {
	n.now = time.Now()
	for range len(n.accepted) {
		n.fail(n.adopt(<-n.accepted))
	}
	n.sockets.Read()
	n.replicate()
	n.exchangeWithDisk()
	n.sockets.Flush() // The peers needn't wait for the answers to be made.
	n.commit()
	n.deliver()
	n.markProgress()
	n.sockets.Flush()
}

func (n *node) fail(err error) {
	if n.failure == nil {
		n.failure = err
	}
}

// accept hands the rounds each connection that has sent its preamble.
func (n *node) accept(ctx context.Context) {
	for {
		conn, err := n.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // It is out of descriptors, say.
			time.Sleep(redialPause)
			continue
		}
		go func() {
			preamble := make([]byte, len(api.SessionPreamble))
			_, _ = io.ReadFull(conn, preamble) // A short one matches nothing, so adopt closes the connection.
			select {
			case n.accepted <- greeting{conn, string(preamble)}:
			case <-ctx.Done():
				conn.Close()
			}
		}()
	}
}

func (n *node) adopt(g greeting) (err error) {
	if g.preamble == api.SessionPreamble {
		s := &session{node: n}
		s.conn, err = n.sockets.Adopt(g.conn, s)
		n.sessions = append(n.sessions, s)
		return err
	}
	for place := 1; place < copies; place++ {
		if g.preamble == writerPreamble(place) {
			n.writers[place], err = n.sockets.Adopt(g.conn, writerLink{peer{n, place}})
			return err
		}
	}
	return g.conn.Close()
}
