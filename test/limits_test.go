package test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/server/guard"
)

func TestOneTokenHoldsOnlySoMuch(t *testing.T) {
	const connections, subscriptions = 60, guard.MinBytes / 2 / api.SubscriptionBytes
	// Limits are for each node, so the writer must stay, though filling it makes it slow.
	c := startSecure(t, localcluster.Config{Args: []string{"--suspicion", "2s", "--max-connections", "60", "--max-token-memory", fmt.Sprint(guard.MinBytes)}})
	greedy, ctx := c.token("greedy", readsAll), deadline(t)
	open := func() net.Conn {
		if conn, err := dialTLS(t, c.addrs[0], c.trust()); err == nil && greet(conn, greedy) {
			return conn
		}
		return nil
	}

	t.Log("streams")
	c.leaveWatchRoom(c.addrs[0], greedy, subscriptions, 2*(guard.CallBytes+api.SubscriptionBytes))
	const watch = "/v1/watch?stream=s"
	held := c.https(0, greedy, watch, "")
	c.https(0, greedy, watch, "")
	if r := c.https(0, greedy, watch, ""); r.StatusCode != http.StatusTooManyRequests {
		t.Errorf("a third stream got %s", r.Status)
	}
	if r := c.https(0, c.root, watch, ""); r.StatusCode != http.StatusOK {
		t.Errorf("another token's stream got %s", r.Status)
	}
	held.Body.Close()
	eventually(t, "a stream is given back", func() bool { return c.https(0, greedy, watch, "").StatusCode == http.StatusOK })

	t.Log("subscriptions, over all of a token's sessions")
	subscriber := c.token("subscriber", readsAll)
	writer, err := c.Writer(deadline(t), api.ShardOf("app/s", shards))
	check(t, err)
	c.leaveWatchRoom(writer.Addr, subscriber, subscriptions, 2*api.SubscriptionBytes)
	subscribe := func() (*client.Client, error) {
		cl := c.connect(subscriber)
		// The name must not be crowded, or the watch may go to a follower, which has its own budget.
		w, err := cl.WatchStream(deadline(t), nameInShard("app/quiet", api.ShardOf("app/s", shards)), client.WatchOptions{})
		if err == nil {
			_, err = w.Next(deadline(t))
		}
		if err != nil {
			cl.Close()
		}
		return cl, err
	}
	holder, err := subscribe()
	check(t, errors.Join(err, errOf(subscribe())))
	if _, err := subscribe(); !errors.Is(err, client.ErrDenied) {
		t.Errorf("a third subscription got %v", err)
	}
	holder.Close()
	eventually(t, "a subscription is given back", func() bool { return errOf(subscribe()) == nil })

	t.Log("half-sent frames")
	request := frame.AppendMessage(nil, &api.Request{Id: 2, Write: &api.Write{Events: [][]byte{make([]byte, api.MaxRequestBytes-100)}}})
	ended := make(chan struct{}, connections)
	for range guard.MinBytes/2/len(request) + 2 {
		conn := open()
		conn.Write(request[:len(request)-1]) // The node may hang up meanwhile.
		go func() {
			io.Copy(io.Discard, conn)
			ended <- struct{}{}
		}()
	}
	if <-ended; ctx.Err() != nil {
		t.Fatal("the node kept every unfinished frame")
	}

	t.Log("connections")
	var last net.Conn
	for count := 0; ; count++ {
		conn := open()
		if conn == nil {
			break
		}
		if last = conn; count == connections {
			t.Fatal("the node took every connection")
		}
	}
	last.Close()
	eventually(t, "a connection is given back", func() bool { return open() != nil })
}
