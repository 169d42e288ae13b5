package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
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
	process          *os.Process
	exited           chan struct{}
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
		cmd := exec.Command(c.binary, "serve", "--data", n.data, "--listen", n.addr,
			"--join", strings.Join(c.addrs(), ","), "--shards", "32", "--retention", c.retention.String(), "--zone", n.zone)
		cmd.Args = append(cmd.Args, c.flags...)
		cmd.Stdout, cmd.Stderr = output, output
		if err := errors.Join(cmd.Start(), output.Close()); err != nil {
			return err
		}
		exited := make(chan struct{})
		n.process, n.exited = cmd.Process, exited
		go func() {
			cmd.Wait()
			close(exited)
		}()
	}
	return nil
}

// stop signals all the nodes, and only then waits for them.
func (c *cluster) stop(signal syscall.Signal, nodes ...*node) error {
	signalAll(signal, nodes...)
	for _, n := range nodes {
		if n.process == nil {
			continue
		}
		select {
		case <-n.exited:
		case <-time.After(settleLimit):
			return fmt.Errorf("%s ignores %v", n.addr, signal)
		}
	}
	return nil
}

func signalAll(signal syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		if n.process != nil {
			n.process.Signal(signal) // If it has exited, awaitRepair will say so.
		}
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
				return fmt.Errorf("%s exited by itself: see %s.log", n.addr, n.data)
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
