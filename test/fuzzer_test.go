//go:build slow

package test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/backup"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/localcluster"
)

var fuzzFor = flag.Duration("fuzz-for", 12*time.Second, "how long the fuzzer of a running cluster sends")
var fuzzSeed = flag.Uint64("fuzz-seed", 1, "what it draws its requests from")

var publicMethods = api.File_api_tideline_proto.Services().Get(0).Methods()

// A fuzzer is the admin of the prefix app/, and tries every way into a cluster.
type fuzzer struct {
	secureCluster
	token string

	mu sync.Mutex
	// seen counts the answers of each kind.
	seen map[string]int
}

func (f *fuzzer) note(what string, answer []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.seen[what]++
	if bytes.Contains(answer, []byte(base64.StdEncoding.EncodeToString([]byte(secret)))) || bytes.Contains(bytes.ToUpper(answer), []byte(secret)) {
		f.t.Errorf("%s leaked: %.300q", what, answer)
	}
}

func TestNoRequestCrashesANodeOrReachesAnotherTenant(t *testing.T) {
	c, dnsAddr := startSecure(t, localcluster.Config{Nodes: 4}), freeAddr(t)
	c.serveDNS(c.Node(0), dnsAddr, "app/")
	victim := c.connect(c.token("victim", client.Rights{Admin: []string{"vic/"}}))
	lease, err := victim.RegisterOnce(deadline(t), client.Instance{Service: "vic/svc", Name: "i", Endpoint: secret + ":1", TTL: time.Hour}, false)
	check(t, err)
	check(t, errOf(victim.SaveCursor(deadline(t), "vic/cursor", lease.Cursor())))

	f := &fuzzer{secureCluster: c, token: c.token("fuzzer", client.Rights{Admin: []string{"app/"}}), seen: map[string]int{}}
	f.run(victim, dnsAddr)
	t.Log(f.seen)

	// Whatever was stored must survive a restart of every node, and a backup.
	localcluster.Kill(c.Nodes()...)
	check(t, c.Boot(deadline(t)))
	check(t, backup.Take(deadline(t), c.admin, backup.ReadAhead, func(*api.BackupPart) error { return nil }))
	for _, n := range c.Nodes() {
		// The HTTP server recovers from a handler's panic, and only logs it.
		if log, _ := os.ReadFile(n.Log); bytes.Contains(log, []byte("panic")) || bytes.Contains(log, []byte(f.token)) {
			t.Errorf("the log of node %d has a panic or a token: %.1500s", n.Index, log[max(bytes.Index(log, []byte("panic")), 0):])
		}
	}
	listing, err := victim.DiscoverPrefix(deadline(t), "vic/", client.DiscoverOptions{})
	check(t, err)
	saved, err := victim.LoadCursor(deadline(t), "vic/cursor")
	if err != nil || len(listing.Instances) != 1 || listing.Instances[0].Incarnation != lease.Incarnation() || saved != lease.Cursor() {
		t.Errorf("the victim's state has changed: %+v, %v, %v", listing.Instances, saved, err)
	}
}

// run sends by every way at once, while the victim appends and nodes fail.
func (f *fuzzer) run(victim *client.Client, dnsAddr string) {
	ctx, cancel := context.WithTimeout(f.t.Context(), *fuzzFor)
	defer cancel()
	udp, err := net.Dial("udp", dnsAddr)
	check(f.t, err)
	defer udp.Close()
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: f.trust()}, Timeout: 300 * time.Millisecond}
	defer web.CloseIdleConnections()
	steps := []func(*generator){
		f.disturb, f.sendOnSession, f.sendOnSession,
		func(g *generator) { f.sendOverHTTP(g, web) },
		func(g *generator) { f.sendOverDNS(g, udp) },
		func(g *generator) {
			victim.Append(ctx, pick(g, "vic/s", "vic/t", "vic/u", "vic/v", "app", "ap"), []byte(secret))
			time.Sleep(5 * time.Millisecond)
		},
	}
	for _, addr := range f.addrs {
		conn, err := grpc.NewClient(addr, grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(f.trust())),
			grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rawCodec{}), grpc.MaxCallRecvMsgSize(1<<30)))
		check(f.t, err)
		defer conn.Close()
		steps = append(steps, func(g *generator) { f.sendOverGRPC(ctx, g, conn) })
	}

	cluster, serial := access.Parse(f.token)
	var running sync.WaitGroup
	var recent atomic.Uint64
	for i, step := range steps {
		g := &generator{Rand: rand.New(rand.NewPCG(*fuzzSeed, uint64(i))), cluster: cluster, serial: uint64(serial), addrs: f.addrs, recent: &recent}
		running.Go(func() {
			for ctx.Err() == nil {
				step(g)
			}
		})
	}
	running.Wait()
}

// disturb spares node 0, which serves DNS.
func (f *fuzzer) disturb(g *generator) {
	time.Sleep(3 * time.Second)
	n := f.Node(1 + g.IntN(3))
	switch g.IntN(3) {
	case 0:
		n.Kill()
	case 1:
		n.Stop(deadline(f.t))
	default:
		n.Pause()
		time.Sleep(700 * time.Millisecond)
		n.Resume()
	}
	n.Start() // If this fails, so does the restart at the end.
}

func (f *fuzzer) sendOnSession(g *generator) {
	raw, err := net.DialTimeout("tcp", pick(g, f.addrs...), time.Second)
	if err != nil {
		time.Sleep(50 * time.Millisecond)
		return
	}
	defer raw.Close()
	raw.SetDeadline(time.Now().Add(3 * time.Second))
	trust := f.trust().Clone()
	trust.ServerName = "127.0.0.1"
	session := tls.Client(raw, trust)
	if !greet(session, f.token) {
		time.Sleep(50 * time.Millisecond)
		return
	}
	var reading sync.WaitGroup
	defer reading.Wait()
	reading.Go(func() {
		defer raw.Close()
		for {
			payload, err := frame.Read(session, api.MaxResponseBytes)
			answer := new(api.Response)
			if err != nil || answer.UnmarshalVTUnsafe(payload) != nil {
				return
			}
			if answer.Offset != 0 {
				g.recent.Store(answer.Offset)
			}
			if f.note("session "+answer.Code.String(), payload); answer.Status != nil {
				f.t.Error("the fuzzer got the status")
			}
		}
	})
	for producer := g.Uint64(); err == nil; time.Sleep(time.Millisecond) {
		var burst []byte
		for range 10 {
			burst = frame.Append(burst, func(b []byte) []byte { return append(b, g.encode(g.request(producer), 1500)...) })
		}
		_, err = session.Write(burst)
	}
}

type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }
func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(v.([]byte))}, nil
}
func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	*v.(*[]byte) = data.Materialize()
	return nil
}

func (f *fuzzer) sendOverGRPC(ctx context.Context, g *generator, conn *grpc.ClientConn) {
	method := publicMethods.Get(g.IntN(publicMethods.Len()))
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+f.token), pick[time.Duration](g, 1, 10, 60, 60)*time.Millisecond)
	defer cancel()
	call, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/tideline.v1.Tideline/"+string(method.Name()))
	if err != nil {
		time.Sleep(20 * time.Millisecond)
		return
	}
	g.seq = 0
	call.SendMsg(g.encode(g.call(method), 20))
	for (method.IsStreamingClient() && g.IntN(4) > 0) || g.IntN(50) == 0 {
		call.SendMsg(g.encode(g.call(method), 20))
	}
	call.CloseSend()
	for err == nil {
		var answer []byte
		if err = call.RecvMsg(&answer); err == io.EOF {
			f.note("gRPC OK", nil)
		} else if err != nil {
			f.note("gRPC "+status.Code(err).String(), []byte(err.Error()))
		} else {
			f.note("gRPC message", answer)
		}
	}
}

var httpRoutes = map[string]string{
	"Append": "append", "Read": "read", "ReadLast": "read-last", "Register": "register", "Renew": "renew", "RenewMany": "renew-many", "Update": "update",
	"Deregister": "deregister", "Discover": "discover", "SaveCursor": "save-cursor", "LoadCursor": "load-cursor", "Status": "status", "Watch": "watch",
}

func (f *fuzzer) sendOverHTTP(g *generator, web *http.Client) {
	method := publicMethods.Get(g.IntN(publicMethods.Len()))
	m, route, query := g.call(method), httpRoutes[string(method.Name())], url.Values{}
	m.ProtoReflect().Range(func(f protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		query.Add(string(f.Name())+pick(g, "", "", "", "", "", "", "[a]", ".x"), v.String())
		return true
	})
	if route == "discover" && g.IntN(2) == 0 {
		route = "prometheus"
	}
	body, _ := protojson.Marshal(m)
	if len(body) > 0 && g.IntN(10) == 0 {
		body = pick(g, body[:g.IntN(len(body))], []byte("null"), []byte(`{"registration":null,"leases":[null],"events":[null]}`), bytes.Repeat([]byte("["), 20000))
	}
	request, err := http.NewRequest("POST", "https://"+pick(g, f.addrs...)+"/v1/"+route, bytes.NewReader(body))
	if strings.Contains("read read-last discover prometheus load-cursor status watch", route) {
		request, err = http.NewRequest("GET", request.URL.String()+"?"+query.Encode(), nil)
	}
	if err != nil {
		return
	}
	request.Header.Set("Authorization", "Bearer "+f.token)
	if g.IntN(8) == 0 {
		request.Header.Set(pick(g, "Last-Event-ID", "Idempotency-Key", "Grpc-Timeout", "Grpc-Metadata-Authorization", "X-Forwarded-For"), pick(g, g.cursor(), "\xff", "1n", "99999999H"))
	}
	if response, err := web.Do(request); err == nil {
		answer, _ := io.ReadAll(response.Body)
		response.Body.Close()
		f.note(fmt.Sprint("HTTP ", response.StatusCode), answer)
	}
}

func (f *fuzzer) sendOverDNS(g *generator, udp net.Conn) {
	name := pick(g, "a.app", "b.app", "c.app", "d.app", "_x._tcp.e.app", "svc.vic", `vic/svc`, `svc.vic.\.\..app`, "app", "ip--7f000001", "ip--", `\255.app`, "")
	query := new(dns.Msg).SetQuestion(strings.TrimPrefix(name+".tideline.", "."), pick(g, dns.TypeSRV, dns.TypeSRV, dns.TypeA, dns.TypeAAAA, dns.TypeANY))
	if g.IntN(2) == 0 {
		query.SetEdns0(uint16(g.number()), true)
	}
	packet, _ := query.Pack()
	if g.IntN(4) == 0 {
		packet[g.IntN(len(packet))] = byte(g.Uint32())
		packet = packet[:pick(g, len(packet), 12, g.IntN(len(packet)))]
	}
	udp.Write(packet)
	udp.SetReadDeadline(time.Now().Add(20 * time.Millisecond))
	answer := make([]byte, 2000)
	if n, err := udp.Read(answer); err == nil {
		f.note(fmt.Sprint("DNS rcode ", answer[3]&15), answer[:n])
	}
	time.Sleep(time.Millisecond)
}

// serveDNS restarts a node so that it publishes a prefix, until its next restart.
func (c cluster) serveDNS(n *localcluster.Node, addr, prefix string) {
	check(c.t, n.Stop(deadline(c.t)))
	c.t.Setenv("TIDELINE_DNS_LISTEN", addr)
	c.t.Setenv("TIDELINE_DNS_PREFIX", prefix)
	check(c.t, n.Start())
	c.t.Setenv("TIDELINE_DNS_LISTEN", "")
	c.t.Setenv("TIDELINE_DNS_PREFIX", "")
	check(c.t, c.WaitServing(deadline(c.t)))
}
