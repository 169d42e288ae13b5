package nameserver

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"github.com/harborline/tideline/api"
)

// withADeadShard never answers for app/stuck.
type withADeadShard struct{ Registry }

func (r withADeadShard) Discover(ctx context.Context, request *api.DiscoverRequest) (*api.DiscoverResponse, error) {
	if request.GetService() == "app/stuck" {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return r.Registry.Discover(ctx, request)
}

func TestQueriesForADeadShardAreBoundedAndShutOutNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := testZone()
		z.registry = withADeadShard{z.registry}
		ask := func(name string) *dns.Msg {
			return z.reply(t.Context(), new(dns.Msg).SetQuestion(name, dns.TypeA), asker{overUDP: true})
		}
		const queries = 2 * maxWaiting
		var failed atomic.Int64
		for range queries {
			go func() {
				if ask("stuck.app.tideline.").Rcode == dns.RcodeServerFailure {
					failed.Add(1)
				}
			}()
		}
		synctest.Wait()
		if waiting := queries - failed.Load(); waiting != maxWaiting {
			t.Errorf("%d queries wait", waiting)
		}
		if reply := ask("api.app.tideline."); len(reply.Answer) != 1 {
			t.Errorf("another service's answer is %v", reply)
		}
		time.Sleep(lookupTimeout)
		if synctest.Wait(); failed.Load() != queries {
			t.Errorf("%d of %d have failed", failed.Load(), queries)
		}
	})
}

func TestAQueryThatWaitsKeepsNoneOfItsRecords(t *testing.T) {
	query := new(dns.Msg).SetQuestion("api.app.tideline.", dns.TypeA).SetEdns0(1232, false)
	large := &dns.HIP{Hdr: header(".", dns.TypeHIP), RendezvousServers: make([]string, 4000)}
	query.Answer, query.Ns, query.Extra = []dns.RR{large}, []dns.RR{large}, append(query.Extra, large)
	query.IsEdns0().Option = slices.Repeat([]dns.EDNS0{new(dns.EDNS0_PADDING)}, 2000)
	reply := testZone().reply(t.Context(), query, asker{})
	if kept := len(query.Answer) + len(query.Ns) + len(query.Extra) + len(query.IsEdns0().Option); kept > 2 || len(reply.Answer) != 1 {
		t.Errorf("it kept %d records and options, and got %v", kept, reply)
	}
}

// flood is a socket that always has another packet, until it has given so many.
type flood struct {
	dns.Reader
	packets [][]byte
	left    atomic.Int64
}

func (f *flood) ReadUDP(conn *net.UDPConn, timeout time.Duration) ([]byte, *dns.SessionUDP, error) {
	if f.left.Load() == 0 {
		return f.Reader.ReadUDP(conn, timeout)
	}
	return f.packets[int(f.left.Add(-1))%len(f.packets)], new(dns.SessionUDP), nil
}

func TestPacketsAreReadNoFasterThanTheyAreAnswered(t *testing.T) {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	query, _ := new(dns.Msg).SetQuestion("api.app.tideline.", dns.TypeA).Pack()
	response, _ := (&dns.Msg{MsgHdr: dns.MsgHdr{Response: true}}).Pack()
	noQuestion, _ := new(dns.Msg).Pack()
	// Only the first reaches the handler. The others must give their places back, once each.
	source := &flood{packets: [][]byte{query, query[:5], query[:15], response, noQuestion}}
	const queries = 2 * maxPackets
	source.left.Store(int64(queries * len(source.packets)))

	var handled atomic.Int64
	stuck, release := context.WithCancel(t.Context())
	server := &dns.Server{PacketConn: socket, Handler: dns.HandlerFunc(func(dns.ResponseWriter, *dns.Msg) {
		handled.Add(1)
		<-stuck.Done()
	})}
	limitPackets(server)
	limited := server.DecorateReader
	server.DecorateReader = func(r dns.Reader) dns.Reader {
		source.Reader = r
		return limited(source)
	}
	go server.ActivateAndServe()
	defer server.Shutdown()
	defer release()
	expectHandled := func(want int64) {
		for end := time.Now().Add(time.Minute); handled.Load() < want && time.Now().Before(end); {
			time.Sleep(time.Millisecond)
		}
		if time.Sleep(100 * time.Millisecond); handled.Load() != want {
			t.Fatalf("%d queries were read, not %d", handled.Load(), want)
		}
	}
	expectHandled(maxPackets)
	release()
	expectHandled(queries)
}

func TestALongQueryOverTCPIsRefusedByItsLength(t *testing.T) {
	clients, servers := net.Pipe()
	defer clients.Close()
	defer start(t, func(l net.Listener) net.Listener { return &withFirst{Listener: l, first: servers} }).Close()
	if taken, err := clients.Write(slices.Repeat([]byte{0xff}, 60_000)); taken > 2 || !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("the node took %d bytes: %v", taken, err)
	}
}
