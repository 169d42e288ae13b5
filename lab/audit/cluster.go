package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// A cluster is `tideline serve` processes on loopback, run as an operator would.
type cluster struct {
	binary, dir string
	nodes       []*node
	retention   time.Duration
	zones       int      // Nodes are dealt into this many, if any.
	flags       []string // For every node and command.
}

type node struct {
	addr, data, zone string
	*life            // The latest, or nil before the first.
}

// A life is one run of a node's process.
type life struct {
	process *os.Process
	doomed  atomic.Bool // It was told to exit.
	exited  chan struct{}
	crash   error // Set before exited is closed, if it was not doomed.
}

func (c *cluster) addNode() (*node, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	n := &node{addr: listener.Addr().String(), data: filepath.Join(c.dir, port)}
	if c.zones > 0 {
		n.zone = fmt.Sprint("zone-", len(c.nodes)%c.zones)
	}
	c.nodes = append(c.nodes, n)
	return n, listener.Close()
}

func (c *cluster) addrs() []string {
	var addrs []string
	for _, n := range c.nodes {
		addrs = append(addrs, n.addr)
	}
	return addrs
}

func (c *cluster) start(nodes ...*node) error {
	for _, n := range nodes {
		output, err := os.OpenFile(n.data+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
		if err != nil {
			return err
		}
		cmd := exec.Command(c.binary, "serve", "--pack-after=4s", "--data", n.data, "--listen", n.addr,
			"--join", strings.Join(c.addrs(), ","), "--shards", "32", "--retention", c.retention.String(), "--zone", n.zone)
		cmd.Args = append(cmd.Args, c.flags...)
		cmd.Stdout, cmd.Stderr = output, output
		cmd.SysProcAttr = nodeAttributes()
		if err := cmd.Start(); err != nil {
			return errors.Join(err, output.Close())
		}
		n.life = &life{process: cmd.Process, exited: make(chan struct{})}
		go n.life.await(cmd, output)
	}
	return nil
}

// await ends the node's log with how it exited, since a signal leaves no line of its own.
func (l *life) await(cmd *exec.Cmd, output *os.File) {
	defer close(l.exited)
	defer output.Close()
	cmd.Wait()
	fmt.Fprintf(output, "audit: the process ended at %s: %v\n", time.Now().Format(time.RFC3339Nano), cmd.ProcessState)
	if !l.doomed.Load() {
		l.crash = fmt.Errorf("a node exited by itself (%v): see %s", cmd.ProcessState, output.Name())
		log.Print(l.crash) // The run may take minutes to end, or be cut short.
	}
}

// stop signals all the nodes, and only then waits for them. It fails if one had exited already.
func (c *cluster) stop(signal syscall.Signal, nodes ...*node) (err error) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.life == nil })
	for _, n := range nodes {
		n.doomed.Store(true)
	}
	signalAll(signal, nodes...)
	for _, n := range nodes {
		select {
		case <-n.exited:
			err = errors.Join(err, n.crash)
		case <-time.After(settleLimit):
			return fmt.Errorf("%s ignores %v", n.addr, signal)
		}
	}
	return err
}

func signalAll(signal syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		n.process.Signal(signal) // If it has exited, awaitRepair or stop will say so.
	}
}

func (c *cluster) command(ctx context.Context, args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, settleLimit)
	defer cancel()
	addr := []string{"--addr", strings.Join(c.addrs(), ",")}
	output, err := exec.CommandContext(ctx, c.binary, slices.Concat(args, addr, c.flags)...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("tideline %s: %w: %s%s", strings.Join(args, " "), err, output, exit.Stderr)
	}
	return output, err
}

// awaitRepair waits until `tideline status` has shown a whole cluster three times in a row.
func (c *cluster) awaitRepair(ctx context.Context) error {
	deadline := time.Now().Add(settleLimit)
	for good := 0; good < 3; good++ {
		if !sleep(ctx, 500*time.Millisecond) {
			return ctx.Err()
		}
		for _, n := range c.nodes {
			select {
			case <-n.exited:
				return cmp.Or(n.crash, fmt.Errorf("%s was stopped, and not started again", n.addr))
			default:
			}
		}
		if err := c.status(ctx); err != nil {
			if good = -1; time.Now().After(deadline) {
				return fmt.Errorf("the cluster is stuck: %w", err)
			}
		}
	}
	return nil
}

func (c *cluster) status(ctx context.Context) error {
	output, err := c.command(ctx, "status", "--check", "--json")
	if err != nil {
		return err
	}
	var status struct {
		Nodes []struct {
			Up      bool
			State   string
			Backlog json.Number `json:"repair_backlog"`
			Behind  json.Number `json:"repair_shards"`
		}
	}
	if err := json.Unmarshal(output, &status); err != nil {
		return err
	}
	whole := 0
	for _, n := range status.Nodes {
		if n.Up && n.State == "active" && n.Backlog == "0" && n.Behind == "0" {
			whole++
		}
	}
	if whole != len(c.nodes) {
		return fmt.Errorf("%d of %d nodes are whole: %s", whole, len(c.nodes), output)
	}
	return nil
}
