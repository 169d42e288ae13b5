// Package server runs one node for real: it gives package node a clock, sockets
// and a disk.
//
// The node has no locks, because the loop makes every call to it, one turn at a
// time. All that happens outside a turn meets the node at a queue:
//
//	peers, clients -> the poller --\                    /--> an outbox for each connection
//	                                +--> inbox --> turn +
//	                  the disk ----/                    \--> the disk
//
// A turn never waits for any of them. A full inbox drops what peers send and tells
// clients that the node is busy. A full outbox drops what is for a peer, and for a
// client it pauses subscriptions and at last ends the session.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/archive/bucket"
	"github.com/harborline/tideline/internal/server/certs"
	"github.com/harborline/tideline/internal/server/guard"
	"github.com/harborline/tideline/internal/server/nameserver"
	"github.com/harborline/tideline/internal/server/storage"
	"github.com/harborline/tideline/internal/server/transport"
)

// Config describes one node.
//
// What the switches here and in Node gain, and when to use them, is said at their flags in
// cli/serve.go.
type Config struct {
	// Dir is the data directory. It is created if it is missing.
	Dir string
	// Listen is the one port for peers and clients.
	Listen string
	// Advertise is where others reach Listen. The default is Listen itself.
	Advertise string
	// Node configures the protocol. Run sets its Addr.
	Node node.Config
	// MaxBytes limits the retained log. 0 is no limit.
	MaxBytes uint64
	// PackAfter is the longest that a record waits to be packed. 0 is the default.
	PackAfter time.Duration
	// Archive is where committed records are copied to, or nil.
	Archive *bucket.Location
	// DNS is served only if its Listen is set.
	DNS nameserver.Config
	// XDSPrefixes pick the services that are served by xDS. Without any, it is off.
	XDSPrefixes []string
	// Certs is the node's directory of certificates. With it the port speaks only TLS,
	// and clients need tokens. Without, Listen must be loopback unless Insecure is set.
	Certs    string
	Insecure bool
	// HTTPHosts are more names by which HTTP callers may reach a node that has no Certs.
	HTTPHosts []string
	// Limits are for each token.
	Limits guard.Limits
	// StopDelay is how long a node that is told to stop fails its probes and goes on serving, before it hands over.
	// It is 0 because it lengthens every restart. Set it behind a load balancer that doesn't try another node
	// after a refused connection, to spare callers those refusals (journal/behind-a-load-balancer.md).
	StopDelay time.Duration
	// Profiling serves /debug/pprof/ on the port.
	Profiling bool
	// StampDir, if set, gets a file with the times of a sample of appends, of each change of epoch, and of the threads.
	StampDir string
	// Log defaults to slog.Default.
	Log *slog.Logger

	// The rest is where tests put faults under a real node.

	// FS replaces the file system.
	//
	// This and the next two let the bench cut power and links without root. They are unset in a real
	// node, which should meet only real faults. The gain wasn't measured
	// (journal/faults-without-root.md).
	FS vfs.FS
	// Control is applied to the listener and to each dialled socket.
	Control func(network, address string, c syscall.RawConn) error
	// LocalAddr is the source address for dials.
	LocalAddr net.Addr

	// timeOfDay replaces the machine's clock.
	timeOfDay func() time.Time

	// serverTLS and clientTLS come from Certs, and are nil without.
	serverTLS, clientTLS func() *tls.Config
	// signer comes from Certs too.
	signer *certs.Identity
	// certProblems is for node.World.Problems.
	certProblems func() []*api.Problem
	// certEnds is for metrics.Source.CertificateEnds.
	certEnds func() time.Time
}

// Run serves until ctx ends, hands the node's shards over, and returns nil. An
// error means that the node could not start, or must not go on.
func Run(ctx context.Context, c Config) error {
	if c.Log == nil {
		c.Log = slog.Default()
	}
	if c.timeOfDay == nil {
		c.timeOfDay = time.Now
	}
	var err error
	if c.Node.Addr, err = advertised(c); err != nil {
		return err
	}
	id, err := c.identity()
	if err != nil {
		return err
	}
	if id != nil {
		c.serverTLS, c.clientTLS, c.certProblems, c.certEnds = id.Server, id.Client, id.Problems, id.Ends
		c.signer = id
		following, stop := context.WithCancel(ctx)
		defer stop()
		go id.Follow(following, c.Log)
	}
	for replaced := false; ; replaced = true {
		if err := boot(ctx, c, replaced); !errors.Is(err, node.ErrReplaced) {
			return err
		}
		if ctx.Err() != nil {
			return nil
		}
		c.Log.Warn("the cluster has replaced this disk's identity: joining again as a new member")
	}
}

func advertised(c Config) (string, error) {
	addr := c.Advertise
	if addr == "" {
		addr = c.Listen
	}
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return "", fmt.Errorf("%w: use HOST:PORT", err)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() || port == "0" {
		return "", fmt.Errorf("others can't reach a node at %q: give --advertise HOST:PORT", addr)
	}
	return addr, nil
}

// boot is one life of the node, from opening its disk to closing it.
func boot(ctx context.Context, c Config, renewIdentity bool) (err error) {
	l, err := newEventLoop(c.Log)
	if err != nil {
		return err
	}
	defer l.poller.Close(flushLimit)
	l.addr = c.Node.Addr
	l.guard = guard.New(c.Certs == "", c.Limits)
	l.guard.InDoubt, l.guard.Cluster, l.guard.TimeOfDay = l.tokensInDoubt, l.cluster.Load, l.timeOfDay
	l.notary = newNotary(c.signer, c.Node.Addr, func(n shardmap.Notice) { l.inbox.post(func() { l.node.HearOf(n) }) })
	l.guard.Map = l.notary.current.Load
	stamps, closeStamps, err := c.openStamps(l)
	if err != nil {
		return err
	}
	defer closeStamps()
	store, err := storage.Open(storage.Options{
		Dir: c.Dir, NoteDir: storage.DefaultNoteDir(), FS: c.FS, MaxBytes: c.MaxBytes, PackAfter: c.PackAfter, Log: c.Log, Stalls: l.stalls,
		Post: l.inbox.post, Stamps: stamps,
		Fail: func(err error) { l.end(fmt.Errorf("the disk under %s failed: %w", c.Dir, err)) },
	})
	if err != nil {
		return err
	}
	defer func() {
		// Nobody was told that a write which the stop cuts short is saved, so the node has not failed.
		if closeErr := store.Close(); err == nil && !storage.GaveUp(closeErr) {
			err = closeErr
		}
	}()
	// This waits for a freshly opened store, so that no write of the old identity
	// can land after it.
	if renewIdentity {
		// Only closing the store ends a wait for room. The deferred Close reports any failure.
		keepOpen := context.AfterFunc(ctx, func() { _ = store.Close() })
		if err := store.RenewIdentity(); !keepOpen() {
			return nil
		} else if err != nil {
			return fmt.Errorf("drawing a new identity: %w", err)
		}
	}

	superseded := supersededFile(c.Dir, store.Identity())
	if err := superseded.check(); err != nil {
		return err
	}
	defer func() { err = superseded.note(err) }()

	// The node goes on reading the archive while it hands over, after ctx has ended.
	archiving, stopArchiving := context.WithCancel(context.WithoutCancel(ctx))
	defer stopArchiving()
	archive, err := c.openArchive(archiving, l.background, l.uploadPace(archiving))
	if err != nil {
		return fmt.Errorf("--archive: %w", err)
	}
	c.Node.PackAfter = cmp.Or(c.PackAfter, storage.DefaultPackAfter)

	listener, err := c.listen()
	if err != nil {
		return fmt.Errorf("%w: free the port, or choose another with --listen", err)
	}
	peers := transport.NewPeers(transport.PeersConfig{
		Addr:   c.Node.Addr,
		Dialer: c.dialer(),
		Poller: l.poller,
		TLS:    c.clientTLS,
		Log:    c.Log,
		Receive: func(lane peer.Lane, e *peer.Envelope, size int) {
			if !l.relay.receive(lane, e) {
				e.Recycle()
				return
			}
			l.inbox.offer(classOfLane[lane], input{envelope: e}, max(size, e.Weight()))
			if lane == peer.Bulk {
				l.inbox.wake() // No round has read it, so no turn follows by itself.
			}
		},
		Disconnected: func(addr string) {
			// Behind the peer's last words, or they would make it seem alive again.
			l.inbox.push(control, input{call: func() { l.node.Disconnected(addr) }})
		},
	})
	l.node = node.New(c.Node, node.World{
		Parallel: parallel(l.poller.WantsHelp),
		Now:      now,
		Rand:     rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Send:     peers.Send,
		Inflow:   peers.Inflow, Outflow: peers.Outflow,
		Relay:  node.RelayWorld{ToRelay: l.relay.postAll, ToNode: l.inbox.post, Send: peers.SendNow},
		Disk:   store,
		Tokens: l.guard.Update,
		Budget: l.forwardedBudget,
		Log:    c.Log,

		ClientLag: l.clientLag, WriteLag: l.writeLag, RenewalLag: l.renewalLag, InTurns: l.timeInTurns, Background: l.background,
		LogSlow:   func(message string, attributes ...any) { go c.Log.Info(message, attributes...) },
		Arrived:   func() time.Duration { return l.inputs.offeredAt },
		Problems:  c.problems(ctx),
		TimeOfDay: c.timeOfDay,
		Archive:   archive,
	})
	l.node.StampTo(stamps)
	port, err := openPort(c, listener, l, peers, store)
	if err != nil {
		return err
	}
	defer port.close()
	l.relay.use(l.node.Relay())
	defer l.relay.use(nil)

	c.Log.Info("listening", "listen", c.Listen, "advertise", c.Node.Addr, "data", c.Dir, "tls", c.Certs != "")
	return l.run(delayed(ctx, c.StopDelay))
}

func (c Config) dialer() net.Dialer { return net.Dialer{Control: c.Control, LocalAddr: c.LocalAddr} }

func (c Config) listen() (net.Listener, error) {
	config := net.ListenConfig{Control: c.Control}
	// Go's default is Multipath TCP, whose sockets lack options that Control may set.
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", c.Listen)
}
