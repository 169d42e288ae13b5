package test

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/server/guard"
)

// leastMemory gives a node the smallest budgets, so that a little data fills them.
var leastMemory = []string{"--max-token-memory", fmt.Sprint(guard.MinBytes), "--pprof"}

// machine returns a gRPC client of node 0 with a connection of its own, which buffers little.
func (c secureCluster) machine(token string) (context.Context, api.TidelineClient) {
	conn, err := grpc.NewClient(c.addrs[0], grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(c.trust())),
		grpc.WithStaticStreamWindowSize(64<<10))
	check(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	return metadata.AppendToOutgoingContext(deadline(c.t), "authorization", "Bearer "+token), api.NewTidelineClient(conn)
}

// registerLarge registers so many instances of 50 KiB.
func (c secureCluster) registerLarge(service string, instances int) {
	for i := range instances {
		in := client.Instance{Service: service, Name: fmt.Sprint(i), Endpoint: strings.Repeat("x", 50<<10), TTL: time.Hour}
		check(c.t, errOf(c.admin.RegisterOnce(deadline(c.t), in, false)))
	}
}

// liveBytes returns the size of node 0's heap after a collection.
func (c secureCluster) liveBytes() int {
	profile, err := io.ReadAll(c.https(0, c.root, "/debug/pprof/heap?gc=1&debug=1", "").Body)
	check(c.t, err)
	bytes, err := strconv.Atoi(string(regexp.MustCompile(`HeapAlloc = (\d+)`).FindSubmatch(profile)[1]))
	check(c.t, err)
	return bytes
}

func TestAFullNodeTakesRoomBackFromForwardedWatches(t *testing.T) {
	t.Parallel()
	const subscriptions, tokensThatFit = guard.MinBytes / 2 / api.SubscriptionBytes, 4
	c := startSecure(t, localcluster.Config{Args: leastMemory})
	writer, err := c.Writer(deadline(t), api.ShardOf("app/s", shards))
	check(t, err)
	ended := make(chan api.Code, tokensThatFit)
	for i := range tokensThatFit {
		// Each token has its own patience. Its session must outlast that, to hold its room while the others take theirs.
		token := c.token(fmt.Sprint("greedy", i), readsApp)
		conn, err := (&tls.Dialer{Config: c.trust()}).DialContext(deadline(t), "tcp", c.otherThan(writer.Addr))
		check(t, err)
		t.Cleanup(func() { conn.Close() })
		check(t, conn.SetDeadline(time.Now().Add(patience)))
		if !greet(conn, token) {
			t.Fatal("the token was refused")
		}
		if got := c.subscribe(conn, writer.Addr, subscriptions); got[api.Code_OK] != subscriptions {
			t.Fatalf("token %d got %v", i, got)
		}
		check(t, conn.SetDeadline(time.Time{}))
		go func() { ended <- firstFailure(conn) }()
	}
	if answer := ask(c.session(writer.Addr, c.token("modest", readsApp)), forwardedWatch(2, writer.Addr)); answer.GetCode() != api.Code_OK {
		t.Errorf("one more token got %v", answer)
	}
	select {
	case code := <-ended:
		if code != api.Code_UNREACHABLE {
			t.Errorf("the watches that gave way got %v", code)
		}
	case <-time.After(patience):
		t.Error("no watches gave way")
	}
}

// firstFailure returns the first code other than OK that a session gets, or OK if it is closed before that.
func firstFailure(conn net.Conn) api.Code {
	for answers := bufio.NewReader(conn); ; {
		answer := new(api.Response)
		payload, err := frame.Read(answers, api.MaxResponseBytes)
		if err != nil || answer.UnmarshalVTUnsafe(payload) != nil || answer.Code != api.Code_OK {
			return answer.Code
		}
	}
}

// In base64, values grow by a third.
func TestAnAnswerThatOutgrowsItsRoomAsJSONIsRefusedClearly(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Args: leastMemory})
	for i := range 150 {
		check(t, errOf(c.admin.Put(deadline(t), fmt.Sprint("app/", i), make([]byte, 60<<10), client.PutOptions{})))
	}
	answer := c.https(0, c.root, "/v1/values?prefix=app/", "")
	if _, err := io.Copy(io.Discard, answer.Body); err != nil || answer.StatusCode != http.StatusTooManyRequests {
		t.Errorf("it got %s, and then %v", answer.Status, err)
	}
}

func TestAMemberIsChargedForAnEventThatIsLargerThanItsBuffers(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Args: leastMemory})
	for try, end := 0, time.Now().Add(patience); time.Now().Before(end); try++ {
		name := fmt.Sprintf("app/large%d.", try)
		token := c.token(name, client.Rights{Admin: []string{"app/"}})
		watches := c.takeWatchRoom(c.addrs[0], token, guard.MinBytes/2/api.SubscriptionBytes, 900<<10)
		ended := make(chan api.Code, 1)
		go func() { ended <- firstFailure(watches) }()
		err := c.handleLargeEvents(token, name)
		if status.Code(err) == codes.ResourceExhausted {
			return
		}
		// A writer that stalls or is replaced ends the watches that fill the token's room, and the event then fits.
		select {
		case code := <-ended:
			if err == nil && code != api.Code_OK {
				t.Logf("the watches got %v, so the case is set up again", code)
				continue
			}
		case <-time.After(time.Second):
		}
		t.Fatalf("a member without room for its event got %v", err)
	}
	t.Fatal("the watches never kept their room")
}

// handleLargeEvents has a member handle three events of 500 KiB. It returns the outcome for one of 1 MiB.
func (c secureCluster) handleLargeEvents(token, name string) error {
	t := c.t
	ctx, calls := c.machine(token)
	batches, err := calls.Consume(ctx, &api.ConsumeRequest{Group: name, Streams: &name, TtlMs: 60_000})
	check(t, err)
	check(t, errOf(batches.Recv()))
	handle := func(bytes int) error {
		check(t, errOf(c.admin.Append(deadline(t), name, make([]byte, bytes))))
		for {
			if b, err := batches.Recv(); err != nil {
				return err
			} else if len(b.Events) > 0 {
				return errOf(calls.Acknowledge(ctx, &api.AcknowledgeRequest{Member: b.Member, Ids: []uint64{b.Id}}))
			}
		}
	}
	for range 3 { // More than fit, unless each gives its room back.
		check(t, handle(500<<10))
	}
	return handle(1 << 20)
}
