package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// This file calls over gRPC, as the comments of api/tideline.proto say to.

const (
	pipelines       = 3
	pipelineStreams = 8 // Of each.
	pulseLimit      = 400 * time.Millisecond
)

// startGRPC starts the callers. With TLS they need a token, which an accepted loss revokes.
func (l *load) startGRPC(config client.Config) (err error) {
	if config.TLS != nil {
		config.Token, err = l.anyClient().CreateToken(l.running, "grpc", client.Rights{Write: []string{"keyed/", "piped/"}})
		if err != nil {
			return fmt.Errorf("create a token: %w", err)
		}
	}
	for i := range pipelines {
		l.work.Go(func() { l.pipeline(config, i) })
	}
	l.repeat(100*time.Millisecond, func() { l.work.Go(func() { l.appendWithKey(config) }) })
	return nil
}

type bearer string

func (b bearer) RequireTransportSecurity() bool { return true }

func (b bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(b)}, nil
}

// dialAny returns a new connection to a random node.
func dialAny(config client.Config) *grpc.ClientConn {
	security, options := insecure.NewCredentials(), []grpc.DialOption{grpc.WithNoProxy()}
	if config.TLS != nil {
		security = credentials.NewTLS(config.TLS())
		options = append(options, grpc.WithPerRPCCredentials(bearer(config.Token)))
	}
	addr := config.Addrs[mathrand.N(len(config.Addrs))]
	conn, err := grpc.NewClient("passthrough:///"+addr, append(options, grpc.WithTransportCredentials(security))...)
	if err != nil {
		panic(err) // The load's own clients took the same addresses.
	}
	return conn
}

// grpcError gives a failure the outcome that its code promises.
func grpcError(code codes.Code, message string) error {
	switch code {
	case codes.OK:
		return nil
	case codes.InvalidArgument, codes.FailedPrecondition, codes.OutOfRange, codes.NotFound, codes.AlreadyExists,
		codes.ResourceExhausted, codes.Unauthenticated, codes.PermissionDenied, codes.Aborted:
		return fmt.Errorf("%w: %v: %s", client.ErrRefused, code, message)
	}
	return fmt.Errorf("%v: %s", code, message)
}

func ackOf(w *api.WriteResponse) client.Ack {
	return client.Ack{Shard: w.GetShard(), Epoch: w.GetEpoch(), Offset: w.GetOffset(), Writer: w.GetWriter(), WriterBoot: w.GetWriterBoot()}
}

// appendWithKey races one append at two nodes, repeats it later, and then misuses its key.
func (l *load) appendWithKey(config client.Config) {
	stream := "keyed/" + streamName(mathrand.N(streams))
	o, payloads := l.newEvents(stream, 1+mathrand.N(2))
	o.Key = rand.Text()
	request := &api.AppendRequest{Stream: stream, Events: payloads, IdempotencyKey: o.Key}
	repeat := func(o op) {
		o.Kind, o.Entries, o.Sent = kindRepeat, slices.Clone(o.Entries), l.now()
		ack, err := insist(config, request)
		l.finishAs(o, ack, err)
	}

	var rival sync.WaitGroup
	first := o
	first.Entries = slices.Clone(o.Entries)
	rival.Go(func() { repeat(o) })
	ack, err := insist(config, request)
	l.finishWrite(first, ack, err)
	rival.Wait()
	sleep(l.running, mathrand.N(5*time.Second)) // A fault may come between.
	repeat(o)

	if err == nil {
		other, payloads := l.newEvents(stream, 1)
		other.Key, other.Reused = o.Key, true
		ack, err := insist(config, &api.AppendRequest{Stream: stream, Events: payloads, IdempotencyKey: o.Key})
		l.finishWrite(other, ack, err)
	}
}

// insist sends an append with a key to node after node, until it has an answer that holds for them all.
func insist(config client.Config, request *api.AppendRequest) (client.Ack, error) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	for {
		conn := dialAny(config)
		try, endTry := context.WithTimeout(ctx, time.Second)
		response, err := api.NewTidelineClient(conn).Append(try, request)
		endTry()
		conn.Close()
		failure := status.Convert(err)
		switch failure.Code() {
		case codes.OK, codes.InvalidArgument, codes.Aborted: // The last is promised never to come.
			return ackOf(response), grpcError(failure.Code(), failure.Message())
		}
		if !sleep(ctx, 50*time.Millisecond) {
			return client.Ack{}, err
		}
	}
}

// A producer pipelines numbered appends. It changes node far more often than it must,
// and always with appends in flight.
type producer struct {
	*load
	number   int
	name     string
	sequence uint64
	mark     []byte
	// unsettled has the appends without an outcome, oldest first.
	unsettled []*numbered
}

type numbered struct {
	op
	request *api.AppendRequest
	mark    []byte
}

var errGaveUp = errors.New("no outcome in time")

func (l *load) pipeline(config client.Config, number int) {
	p := &producer{load: l, number: number, name: rand.Text()}
	for l.running.Err() == nil || len(p.unsettled) > 0 {
		conn := dialAny(config)
		p.call(api.NewTidelineClient(conn))
		conn.Close()
		p.expire()
		time.Sleep(mathrand.N(10 * time.Millisecond))
	}
}

// call uses one node until it fails, or on a whim.
func (p *producer) call(node api.TidelineClient) {
	ctx, leave := context.WithCancel(context.Background())
	defer leave()
	silence := time.AfterFunc(pulseLimit, leave)
	defer silence.Stop()
	call, err := node.AppendPipeline(ctx)
	if err != nil {
		return
	}
	messages := make(chan *api.Outcomes)
	go func() {
		defer leave()
		for {
			message, err := call.Recv()
			if err != nil || message.CutOff && !message.StillServes {
				return
			}
			silence.Reset(pulseLimit)
			select {
			case messages <- message:
			case <-ctx.Done():
				return
			}
		}
	}()

	var sent []*numbered // By index.
	send := func(a *numbered) {
		sent = append(sent, a)
		left := max(callTimeout-(p.now()-a.Sent), time.Millisecond)
		call.Send(&api.AppendManyRequest{ // If it fails, so does Recv.
			Appends: []*api.AppendRequest{a.request}, TimeoutMs: uint32(left.Milliseconds()),
			Producer: p.name, Mark: a.mark, Floor: p.unsettled[0].request.Sequence, Resent: a.Resent,
		})
	}
	for _, a := range p.unsettled {
		a.Resent = true
		send(a)
	}
	tick := time.NewTicker(20 * time.Millisecond)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case message := <-messages:
			if len(message.Mark) > 0 {
				p.mark = message.Mark
			}
			for _, o := range message.Outcomes {
				p.settle(sent[o.Index], ackOf(o.Write), grpcError(codes.Code(o.Code), o.Message))
			}
		case <-tick.C:
			p.expire()
			if p.mark != nil && p.running.Err() == nil {
				send(p.next())
				send(p.next())
			}
			if oneIn(30) {
				time.Sleep(mathrand.N(3 * time.Millisecond))
				return
			}
		}
	}
}

func (p *producer) next() *numbered {
	stream := fmt.Sprintf("piped/%d/%d", p.number, mathrand.N(pipelineStreams))
	o, payloads := p.newEvents(stream, 1+mathrand.N(2))
	o.Pipelined = true
	p.sequence++
	a := &numbered{o, &api.AppendRequest{Stream: stream, Events: payloads, Sequence: p.sequence}, p.mark}
	p.unsettled = append(p.unsettled, a)
	return a
}

func (p *producer) settle(a *numbered, ack client.Ack, err error) {
	if i := slices.Index(p.unsettled, a); i >= 0 {
		p.unsettled = slices.Delete(p.unsettled, i, i+1)
		p.finishWrite(a.op, ack, err)
	}
}

func (p *producer) expire() {
	for len(p.unsettled) > 0 && p.now()-p.unsettled[0].Sent > callTimeout {
		p.settle(p.unsettled[0], client.Ack{}, errGaveUp)
	}
}

// checkRetries wants keys and producers to give answers. That they store nothing twice,
// and give the first position, is part of P1b.
func (c *checker) checkRetries() {
	for o := range c.each(kindWrite, kindRepeat) {
		lost := c.lossDuring(o)
		switch {
		case o.Key != "" && o.Refused && !o.Reused && !lost:
			c.breach("D9", "a call with key %s was refused at %v: %s", o.Key, o.Got, o.Error)
		case o.Reused && o.ok() && !lost:
			c.breach("D9", "key %s was taken for other events, %+v", o.Key, o.Entries[0])
		case o.Resent && !o.ok() && !o.Refused && o.Got-o.Sent < callTimeout-time.Second && !lost:
			c.breach("D10", "%+v was resent, and left unknown at %v, with time to spare: %s", o.Entries[0], o.Got, o.Error)
		}
	}
}

// lossDuring reports whether an accepted loss may have taken what the cluster knew of o's
// key or producer. No use of a key begins a minute after its first.
func (c *checker) lossDuring(o *op) bool {
	return slices.ContainsFunc(c.losses, func(loss *op) bool { return loss.Sent < o.Got+time.Minute && o.Sent < loss.Got+time.Minute })
}
