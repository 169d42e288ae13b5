package test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/localcluster"
)

// in returns the same cluster for a subtest.
func (c secureCluster) in(t *testing.T) secureCluster {
	c.shell = c.shell.in(t)
	return c
}

// session returns a connection on which a node has taken token.
func (c secureCluster) session(addr, token string) net.Conn {
	c.t.Helper()
	conn, err := dialTLS(c.t, addr, c.trust())
	check(c.t, err)
	if !greet(conn, token) {
		c.t.Fatal("the token was refused")
	}
	return conn
}

// afterSilence matches what a forwarder says when the writer has stalled, or it has itself.
var afterSilence = regexp.MustCompile("it is silent|it has closed the channel|is cut off from|is trying another way")

// raced reports whether the race detector is on.
func raced() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// subscribe has a session watch a stream so many times at its writer, with ids from 2. It returns
// the codes of the first answers. The rest are left unread. Like a client, it asks again when it
// is told to, which a change of epoch does to the subscriptions that wait to be confirmed.
// It does so too for those that a forwarder has ended because a node was silent, as on a busy machine.
//
// Under the race detector a token's subscriptions take the nodes several seconds of CPU, which a crowded
// machine may not have in a minute. So there, and only there, the patience begins again with each gain.
func (c secureCluster) subscribe(conn net.Conn, writer string, count int) map[api.Code]int {
	c.t.Helper()
	got, answered := map[api.Code]int{}, map[uint64]api.Code{}
	giveUp, most := time.Now().Add(patience), 0
	for sent := 0; sent < count; {
		if got[api.Code_OK] > most && raced() {
			giveUp, most = time.Now().Add(patience), got[api.Code_OK]
			check(c.t, conn.SetDeadline(giveUp))
		}
		var burst []byte
		for range min(count-sent, 1000) {
			burst = frame.AppendMessage(burst, forwardedWatch(uint64(2+sent), writer))
			sent++
		}
		check(c.t, errOf(conn.Write(burst)))
		for len(answered) < sent {
			payload, err := frame.Read(conn, api.MaxResponseBytes)
			check(c.t, err)
			answer := new(api.Response)
			check(c.t, answer.UnmarshalVTUnsafe(payload))
			first, again := answered[answer.Id]
			broken := answer.Code == api.Code_UNREACHABLE && afterSilence.MatchString(answer.Message)
			if answer.Id == 0 || (again && !broken) {
				continue
			}
			if answered[answer.Id] = answer.Code; again {
				got[first]--
			}
			if (answer.Code == api.Code_RETRY || broken) && time.Now().Before(giveUp) {
				count++
			} else {
				if got[answer.Code]++; answer.Code == api.Code_UNREACHABLE && got[answer.Code] == 1 {
					c.t.Logf("a subscription got %v", answer)
				}
			}
		}
	}
	return got
}

// leaveWatchRoom takes all but so many bytes of what a token has for watches at a node, given
// how many subscriptions that is. They last until the session is closed.
func (c secureCluster) leaveWatchRoom(addr, token string, subscriptions, bytes int) net.Conn {
	c.t.Helper()
	conn := c.takeWatchRoom(addr, token, subscriptions, bytes)
	go io.Copy(io.Discard, conn)
	return conn
}

// takeWatchRoom is leaveWatchRoom for a caller that reads the session's further answers itself.
func (c secureCluster) takeWatchRoom(addr, token string, subscriptions, bytes int) net.Conn {
	c.t.Helper()
	writer, err := c.Writer(deadline(c.t), api.ShardOf("app/s", shards))
	check(c.t, err)
	conn, count := c.session(addr, token), subscriptions-bytes/api.SubscriptionBytes
	if got := c.subscribe(conn, writer.Addr, count); got[api.Code_OK] != count {
		c.t.Fatalf("%d subscriptions got %v", count, got)
	}
	return conn
}

// beginCall sends a gRPC call's headers, and no request.
func beginCall(ctx context.Context, t *testing.T, conn *grpc.ClientConn, method string) grpc.ClientStream {
	t.Helper()
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, method)
	check(t, err)
	return stream
}

// get sends a request for host on a new connection, which stays open. The result waits
// for the answer's status.
func get(t *testing.T, addr, host, path string) func() int {
	t.Helper()
	ctx := deadline(t)
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	check(t, err)
	context.AfterFunc(ctx, func() { conn.Close() })
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", path, host)
	return func() int {
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		check(t, err)
		return response.StatusCode
	}
}

func TestANodeWithoutTLSAnswersOnlyToItsOwnNames(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Args: []string{"--http-host", "tideline.corp.example"}})
	for host, want := range map[string]int{
		c.addrs[0]:                    http.StatusOK,
		"[::1]:7400":                  http.StatusOK,
		"localhost:7400":              http.StatusOK,
		"node1":                       http.StatusOK,
		"Tideline.corp.example.:7400": http.StatusOK,
		"attacker.example:7400":       http.StatusForbidden,
		"localhost.attacker.example":  http.StatusForbidden,
	} {
		if got := get(t, c.addrs[0], host, "/v1/status")(); got != want {
			t.Errorf("a request for %s got %d, want %d", host, got, want)
		}
	}
}
