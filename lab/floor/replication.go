package floor

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/bench/netloop"
)

const redialPause = 20 * time.Millisecond

// counts has a number of batches for each place. A follower's place is how many nodes it
// comes after its writer, so place 0 is the writer's own.
type counts [copies]uint64

// A writer sends each batch's records as one frame, and a follower answers with how many batches it has synced.
type replication struct {
	followers, writers [copies]*netloop.Conn // By place.
	// synced is how many of this node's batches each copy has, and committed how many it has answered.
	synced    counts
	committed uint64
	// confirmed is what this node has told each of its writers.
	confirmed counts
}

// writerPreamble opens a writer's connection to the follower in this place. It is as long as a session's.
func writerPreamble(place int) string {
	return fmt.Sprintf("FLOOR%0*d", len(api.SessionPreamble)-len("FLOOR"), place)
}

func (n *node) dialFollowers(ctx context.Context) error {
	for place := 1; place < copies; {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", n.Addrs[(n.Index+place)%len(n.Addrs)])
		if err != nil && ctx.Err() == nil { // It may be starting.
			time.Sleep(redialPause)
			continue
		}
		if err == nil {
			_, _ = io.WriteString(conn, writerPreamble(place)) // If this fails, so does the first read.
			n.followers[place], err = n.sockets.Adopt(conn, followerLink{peer{n, place}})
		}
		if err != nil {
			return err
		}
		place++
	}
	return nil
}

type peer struct {
	node  *node
	place int
}

// OnClose implements netloop.Handler.
func (p peer) OnClose(err error) {
	p.node.fail(fmt.Errorf("the floor has no failover, and has lost a peer: %w", err))
}

type (
	writerLink   struct{ peer }
	followerLink struct{ peer }
)

// OnFrame implements netloop.Handler.
func (l writerLink) OnFrame(records []byte) error {
	l.node.disk.add(l.place, records)
	return nil
}

// OnFrame implements netloop.Handler.
func (l followerLink) OnFrame(count []byte) error {
	if len(count) != 8 {
		return errors.New("a follower's answer is not a number")
	}
	l.node.synced[l.place] = binary.LittleEndian.Uint64(count)
	return nil
}

// replicate hands the round's batch to the three copies. One without records makes
// the same trip, as a real writer must be confirmed before it answers a read or a renewal.
func (n *node) replicate() {
	b := n.open
	if len(b.requests) == 0 {
		return
	}
	for _, follower := range n.followers[1:] {
		follower.Send(func(out []byte) []byte { return append(out, b.records...) })
	}
	n.disk.add(0, b.records)
	if n.sent = append(n.sent, b); len(n.spare) == 0 {
		n.spare = append(n.spare, new(batch))
	}
	n.open, n.spare = n.spare[len(n.spare)-1], n.spare[:len(n.spare)-1]
}

// exchangeWithDisk starts on what the round has added, and tells the writers what has been synced.
func (n *node) exchangeWithDisk() {
	synced, err := n.disk.exchange()
	n.fail(err)
	n.synced[0] = synced[0]
	for place := 1; place < copies; place++ {
		if count := synced[place]; count > n.confirmed[place] {
			n.confirmed[place] = count
			n.writers[place].Send(func(out []byte) []byte { return binary.LittleEndian.AppendUint64(out, count) })
		}
	}
}

// commit answers the batches that two copies have synced.
func (n *node) commit() {
	synced := n.synced
	slices.Sort(synced[:])
	done := n.sent[:synced[1]-n.committed]
	for _, b := range done {
		for i := range b.requests {
			n.apply(&b.requests[i], b.records)
		}
		b.records, b.requests = b.records[:0], b.requests[:0]
	}
	n.committed, n.spare = synced[1], append(n.spare, done...)
	n.sent = slices.Delete(n.sent, 0, len(done))
}
