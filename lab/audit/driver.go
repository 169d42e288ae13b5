package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/harborline/tideline/client"
)

// A command asks a driver to make one call of its client. driver_go.go says what each Do means.
type command struct {
	ID int    `json:"id"`
	Do string `json:"do"`
	// Of is the ID of the command that made a watch, lease, lock, member or delivery.
	Of       int      `json:"of,omitempty"`
	Name     string   `json:"name,omitempty"`
	Instance string   `json:"instance,omitempty"`
	Text     string   `json:"text,omitempty"`
	Texts    []string `json:"texts,omitempty"`
	After    string   `json:"after,omitempty"`
	TTLMs    int64    `json:"ttl,omitempty"`
	DelayMs  int64    `json:"delay,omitempty"`
	Revision *uint64  `json:"revision,omitempty"`
}

// A reply is how a command ended.
type reply struct {
	ID                int
	Error             string
	Refused, Conflict bool

	Ack    place
	Cursor client.Cursor
	Events []replyEvent
	// Instances are a listing's.
	Instances []replyInstance
	// Number is an incarnation, a token, a revision, an attempt or a time in milliseconds.
	Number uint64
	Text   string
	// Held says that a lock is held, or that a timer was pending until it was cancelled.
	Held bool
}

type place struct {
	Shard         uint32
	Epoch, Offset uint64
}

func (p place) ack() client.Ack { return client.Ack{Shard: p.Shard, Epoch: p.Epoch, Offset: p.Offset} }

type replyEvent struct {
	place
	Type, Stream, Text string
}

func (e replyEvent) entry() entry {
	return observedEntry(client.Event{Shard: e.Shard, Epoch: e.Epoch, Offset: e.Offset, Name: e.Stream, Data: []byte(e.Text)})
}

type replyInstance struct {
	Instance, Endpoint string
	Incarnation        uint64
	TTL                int64 // In milliseconds.
	Unheard            bool
}

func (r reply) err() error {
	switch {
	case r.Error == "":
		return nil
	case r.Conflict:
		return fmt.Errorf("%w: %w: %s", client.ErrRefused, client.ErrConflict, r.Error)
	case r.Refused:
		return fmt.Errorf("%w: %s", client.ErrRefused, r.Error)
	}
	return errors.New(r.Error)
}

// A driver is a process with one client in it. It reads a command from each line of its input, begins
// them in order, and writes a line for each as it ends. It decides nothing, and repeats nothing.
type driver struct {
	name    string
	process *exec.Cmd
	exited  chan struct{}
	// lastLock is the ID of the last command that took a lock, or 0.
	lastLock atomic.Int64

	writing sync.Mutex
	input   io.WriteCloser

	mu      sync.Mutex // guards the rest
	lastID  int
	waiting map[int]chan reply
	// worked has, for each kind of work, when the latest that succeeded was begun.
	worked map[string]time.Duration
	// awake ends when the process is frozen.
	awake      context.Context
	fallAsleep context.CancelFunc
}

func startDriver(name string, argv, env []string) (_ *driver, err error) {
	d := &driver{
		name: name, process: exec.Command(argv[0], argv[1:]...), exited: make(chan struct{}),
		waiting: map[int]chan reply{}, worked: map[string]time.Duration{},
	}
	d.awake, d.fallAsleep = context.WithCancel(context.Background())
	d.process.Env, d.process.Stderr, d.process.SysProcAttr = append(os.Environ(), env...), os.Stderr, nodeAttributes()
	if d.input, err = d.process.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := d.process.StdoutPipe()
	if err == nil {
		err = d.process.Start()
	}
	if err != nil {
		return nil, err
	}
	go d.readReplies(json.NewDecoder(output))
	return d, nil
}

func (d *driver) readReplies(lines *json.Decoder) {
	defer close(d.exited)
	defer d.process.Wait()
	for {
		var r reply
		if err := lines.Decode(&r); err == io.EOF {
			return
		} else if err != nil {
			fmt.Fprintf(os.Stderr, "the driver %s has written nonsense: %v\n", d.name, err)
			d.process.Process.Kill()
			return
		}
		d.mu.Lock()
		d.waiting[r.ID] <- r
		delete(d.waiting, r.ID)
		d.mu.Unlock()
	}
}

// begin sends a command, and returns a function that waits for its reply.
func (d *driver) begin(c command) func(context.Context) reply {
	answer := make(chan reply, 1)
	d.mu.Lock()
	d.lastID++
	c.ID, d.waiting[d.lastID] = d.lastID, answer
	d.mu.Unlock()
	d.writing.Lock()
	defer d.writing.Unlock()
	json.NewEncoder(d.input).Encode(c) // It fails only if the driver has exited.
	return func(ctx context.Context) reply {
		select {
		case r := <-answer:
			return r
		case <-ctx.Done():
			return reply{ID: c.ID, Error: "the load has ended"}
		case <-d.exited:
			return reply{ID: c.ID, Error: "the driver has exited"}
		}
	}
}

func (d *driver) call(c command) reply { return d.begin(c)(context.Background()) }

// roundTrip waits for a reply that needs no node and no reader. The last release's drivers have no command just for that.
// It doesn't wait for a frozen driver, so that appends pile up for its thaw.
func (d *driver) roundTrip() {
	d.mu.Lock()
	awake := d.awake
	d.mu.Unlock()
	if lock := d.lastLock.Load(); lock != 0 && awake.Err() == nil {
		d.begin(command{Do: "held", Of: int(lock)})(awake)
	}
}

// freeze stops the process for as long as meanwhile takes.
func (d *driver) freeze(meanwhile func()) {
	d.process.Process.Signal(syscall.SIGSTOP)
	d.fallAsleep()
	meanwhile()
	d.process.Process.Signal(syscall.SIGCONT)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.awake, d.fallAsleep = context.WithCancel(context.Background())
}

func (d *driver) noteWork(kind string, begun time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.worked[kind] = max(d.worked[kind], begun)
}

func (d *driver) hasWorkedSince(kind string, since time.Duration) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.worked[kind] > since
}

// stop closes the driver's input. It must then close its client, and have nothing left that keeps it running.
func (d *driver) stop() error {
	d.input.Close()
	defer time.AfterFunc(settleLimit, func() { d.process.Process.Kill() }).Stop()
	if <-d.exited; !d.process.ProcessState.Success() {
		return fmt.Errorf("the driver %s: %v", d.name, d.process.ProcessState)
	}
	return nil
}
