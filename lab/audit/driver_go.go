package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/harborline/tideline/client"
)

// A goDriver is the driver of the Go client. Those of the other languages do the same.
type goDriver struct {
	client *client.Client
	// made has what each command has left behind, by its ID.
	made sync.Map

	mu     sync.Mutex
	output *json.Encoder
}

// A goMember is a call of Consume, whose handler passes each event out and waits for its verdict.
type goMember struct {
	deliveries chan goDelivery
	leave      context.CancelFunc
	ended      context.Context
}

type goDelivery struct {
	event   client.Event
	verdict chan error
}

func goDriverCommand(ctx context.Context, _ []string) error {
	trust, err := client.TrustFile(os.Getenv("TIDELINE_CA"))
	if err != nil {
		return err
	}
	c, err := client.New(client.Config{Addrs: strings.Split(os.Getenv("TIDELINE_ADDR"), ","), TLS: trust, Token: os.Getenv("TIDELINE_TOKEN")})
	if err != nil {
		return err
	}
	d := &goDriver{client: c, output: json.NewEncoder(os.Stdout)}
	for input := json.NewDecoder(os.Stdin); ; {
		var cmd command
		if err := input.Decode(&cmd); err == io.EOF {
			return c.Close()
		} else if err != nil {
			return err
		} else if cmd.Do == "append" {
			d.append(ctx, cmd)
			continue
		}
		go func() {
			r, err := d.do(ctx, cmd)
			d.answer(cmd, r, err)
		}()
	}
}

func (d *goDriver) answer(c command, r reply, err error) {
	if r.ID = c.ID; err != nil {
		r.Error, r.Refused = err.Error(), errors.Is(err, client.ErrRefused)
		r.Conflict = r.Refused && (errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrFenced))
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.output.Encode(r)
}

// madeBy returns what the command with this ID has left behind.
func madeBy[T any](d *goDriver, id int) T {
	thing, _ := d.made.Load(id)
	return thing.(T)
}

func placeOf(ack client.Ack) place { return place{ack.Shard, ack.Epoch, ack.Offset} }

func replyEvents(events ...client.Event) (out []replyEvent) {
	for _, e := range events {
		kind := cmp.Or(map[client.EventType]string{client.Appended: "APPENDED", client.Progress: "PROGRESS"}[e.Type], e.Type.String())
		out = append(out, replyEvent{place{e.Shard, e.Epoch, e.Offset}, kind, e.Name, string(e.Data)})
	}
	return out
}

func (d *goDriver) append(ctx context.Context, c command) {
	var options client.AppendOptions
	if c.Of != 0 {
		options.Fence = madeBy[*client.Lock](d, c.Of).Fence()
	}
	var events [][]byte
	for _, text := range c.Texts {
		events = append(events, []byte(text))
	}
	done := func(ack client.Ack, err error) { d.answer(c, reply{Ack: placeOf(ack)}, err) }
	if err := d.client.AppendAsyncWith(ctx, c.Name, options, done, events...); err != nil {
		done(client.Ack{}, err)
	}
}

func (d *goDriver) do(ctx context.Context, c command) (r reply, err error) {
	ttl := time.Duration(c.TTLMs) * time.Millisecond
	switch c.Do {
	case "read":
		page, err := d.client.Read(ctx, c.Name, client.ReadOptions{After: client.Cursor(c.After)})
		return reply{Events: replyEvents(page.Events...), Cursor: page.Cursor()}, err
	case "watch":
		watcher, err := d.client.WatchStream(ctx, c.Name, client.WatchOptions{After: client.Cursor(c.After)})
		d.made.Store(c.ID, watcher)
		return r, err
	case "next":
		event, err := madeBy[*client.Watcher](d, c.Of).Next(ctx)
		return reply{Events: replyEvents(event), Cursor: madeBy[*client.Watcher](d, c.Of).Cursor()}, err

	case "register":
		in := client.Instance{Service: c.Name, Name: c.Instance, Endpoint: c.Text, TTL: ttl, Linger: new(time.Duration)}
		lease, err := d.client.Register(ctx, in, client.LeaseOptions{})
		if err != nil {
			return r, err
		}
		d.made.Store(c.ID, lease)
		r.Ack, r.Number = placeOf(lease.Ack()), lease.Incarnation()
	case "remaining":
		status := madeBy[*client.Lease](d, c.Of).Status()
		return reply{Number: uint64(max(time.Until(status.Until).Milliseconds(), 0))}, status.Err
	case "update":
		_, err = madeBy[*client.Lease](d, c.Of).Update(ctx, c.Text, nil, false)
	case "deregister":
		_, err = madeBy[*client.Lease](d, c.Of).Deregister(ctx)
	case "discover":
		listing, err := d.client.Discover(ctx, c.Name, client.DiscoverOptions{})
		if err != nil {
			return r, err
		}
		r.Cursor = listing.Cursor()
		for _, in := range listing.Instances {
			r.Instances = append(r.Instances, replyInstance{in.Name, in.Endpoint, in.Incarnation, in.TTL.Milliseconds(), in.Unheard})
		}

	case "lock":
		lock, err := d.client.Lock(ctx, c.Name, client.LockOptions{TTL: ttl})
		if err != nil {
			return r, err
		}
		d.made.Store(c.ID, lock)
		r.Number = lock.Token()
	case "held":
		lock := madeBy[*client.Lock](d, c.Of)
		r.Held = lock.Context().Err() == nil && lock.LeaseStatus().State == client.Held
	case "unlock":
		err = madeBy[*client.Lock](d, c.Of).Unlock(ctx)

	case "get":
		value, err := d.client.Get(ctx, c.Name)
		if !errors.Is(err, client.ErrNoValue) {
			return reply{Text: string(value.Data), Number: value.Revision}, err
		}
	case "put":
		_, err = d.client.Put(ctx, c.Name, []byte(c.Text), client.PutOptions{IfRevision: c.Revision})
	case "delete":
		_, err = d.client.Delete(ctx, c.Name, client.PutOptions{IfRevision: c.Revision})

	case "set_timer":
		_, err = d.client.SetTimerAfter(ctx, c.Name, c.Instance, time.Duration(c.DelayMs)*time.Millisecond, []byte(c.Text), client.TimerOptions{})
	case "cancel_timer":
		_, err = d.client.CancelTimer(ctx, c.Name, c.Instance, client.CancelOptions{})
		if !errors.Is(err, client.ErrNoTimer) {
			return reply{Held: err == nil}, err
		}
		return r, nil
	case "timers":
		page, err := d.client.ListTimers(ctx, client.TimerQuery{Stream: c.Name})
		return reply{Number: uint64(len(page.Timers))}, err

	case "join":
		d.made.Store(c.ID, d.join(ctx, c.Name, c.Text, ttl))
	case "take":
		select {
		case delivery := <-madeBy[goMember](d, c.Of).deliveries:
			d.made.Store(c.ID, delivery)
			r.Events, r.Number = replyEvents(delivery.event), uint64(delivery.event.Attempt)
		case <-madeBy[goMember](d, c.Of).ended.Done():
			if why := context.Cause(madeBy[goMember](d, c.Of).ended); why != io.EOF {
				err = why
			}
		}
	case "acknowledge":
		madeBy[goDelivery](d, c.Of).verdict <- nil
	case "fail":
		madeBy[goDelivery](d, c.Of).verdict <- errors.New("as ordered")
	case "postpone":
		madeBy[goDelivery](d, c.Of).verdict <- client.RetryAfter(time.Duration(c.DelayMs)*time.Millisecond, nil)
	case "leave":
		madeBy[goMember](d, c.Of).leave()
	default:
		panic("there is no command " + c.Do)
	}
	return r, err
}

func (d *goDriver) join(ctx context.Context, group, streams string, ttl time.Duration) goMember {
	ended, end := context.WithCancelCause(ctx)
	ctx, leave := context.WithCancel(ctx)
	m := goMember{make(chan goDelivery), leave, ended}
	handle := func(_ context.Context, e client.Event) error {
		verdict := make(chan error)
		m.deliveries <- goDelivery{e, verdict}
		return <-verdict
	}
	go func() {
		end(cmp.Or(d.client.Consume(ctx, group, streams, client.ConsumeOptions{TTL: ttl}, handle), io.EOF))
	}()
	return m
}
