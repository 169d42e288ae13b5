// Package test tries Tideline from outside: real node processes, driven through
// the command line and the public gRPC service, as a user would.
package test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

const (
	shards = 4
	// patience bounds every wait. It is far more than any should need.
	patience = time.Minute
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// A shell runs tideline commands against some addresses.
type shell struct {
	t     *testing.T
	addrs []string
}

type cluster struct {
	*localcluster.Cluster
	shell
}

func startCluster(t *testing.T, config localcluster.Config) cluster {
	t.Helper()
	config.Shards = shards
	c := clustertest.Start(t, config)
	return cluster{c, shell{t, c.Addrs()}}
}

// in returns the same shell for a subtest.
func (s shell) in(t *testing.T) shell { return shell{t, s.addrs} }

func deadline(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A line is any line of --json output.
type line struct {
	stamped
	Type, Stream, Service, Instance, Endpoint, Cursor, Writer string
	Token, Name                                               string
	Shard                                                     uint32
	Epoch, Offset, Incarnation                                uint64
	Data                                                      string
	Binary                                                    []byte  `json:"data_base64"`
	Staleness                                                 *uint64 `json:"staleness_ms"`
	Horizon                                                   uint64
	StartMayBeTrimmed                                         bool   `json:"start_may_be_trimmed"`
	HeldFor                                                   string `json:"expiry_held_reason"`
	Unsure, Unheard                                           bool
	Meta                                                      map[string]string
	Instances                                                 []line
	Lag, Parked, Gaps                                         uint64
	Unread                                                    uint64 `json:"unread_records"`
	Members                                                   []string
	Problems                                                  []string
	Findings                                                  []struct{ Kind, Text string }
	Nodes                                                     []struct{ Address, State string }
	ShardList                                                 []shardLine `json:"shard_list"`
}

// A process is a running command.
type process struct {
	t      *testing.T
	cmd    *exec.Cmd
	stdin  io.WriteCloser
	lines  chan string
	stderr bytes.Buffer
	// wait returns the exit code. All the output must have been taken.
	wait func() int
}

func (s shell) start(args ...string) *process {
	s.t.Helper()
	p := &process{t: s.t, lines: make(chan string, 1<<16)}
	p.cmd = exec.CommandContext(deadline(s.t), clustertest.Binary(s.t), args...)
	p.cmd.Env = append(os.Environ(), "TIDELINE_JSON=true", "TIDELINE_LOCK_TTL=0", "TIDELINE_TIMEOUT="+patience.String(), "TIDELINE_ADDR="+strings.Join(s.addrs, ","))
	p.cmd.Stderr = &p.stderr
	stdout, err := p.cmd.StdoutPipe()
	check(s.t, err)
	p.stdin, err = p.cmd.StdinPipe()
	check(s.t, err)
	check(s.t, p.cmd.Start())

	var reading sync.WaitGroup
	reading.Go(func() {
		defer close(p.lines)
		scanner := bufio.NewScanner(stdout)
		for scanner.Buffer(nil, 16<<20); scanner.Scan(); {
			p.lines <- scanner.Text()
		}
	})
	p.wait = sync.OnceValue(func() int {
		reading.Wait()
		_ = p.cmd.Wait() // The exit code says it all.
		return p.cmd.ProcessState.ExitCode()
	})
	s.t.Cleanup(func() {
		// By now the context has killed it.
		if code := p.wait(); s.t.Failed() && p.stderr.Len() > 0 {
			fmt.Fprintf(s.t.Output(), "%.200v exited %d, having said:\n%s\n", args, code, &p.stderr)
		}
	})
	return p
}

func (p *process) parse(text string) (l line) {
	p.t.Helper()
	if err := json.Unmarshal([]byte(text), &l); err != nil {
		p.t.Fatalf("%v printed %q: %v", p.cmd.Args[1:], text, err)
	}
	return l
}

// next returns the next line, which must have this type. It skips progress marks
// unless it is asked for one.
func (p *process) next(kind string) line {
	p.t.Helper()
	for text := range p.lines {
		if l := p.parse(text); l.Type == kind {
			return l
		} else if l.Type != "progress" {
			p.t.Fatalf("%v printed %s, want the type %q", p.cmd.Args[1:], text, kind)
		}
	}
	p.t.Fatalf("%v exited %d before a line of type %q:\n%s", p.cmd.Args[1:], p.wait(), kind, &p.stderr)
	return line{}
}

// lapse returns a watch's next change, which must free a lock. That is its expiry, or
// its mark as unheard, if a busy machine has stalled a node and the writer holds the expiry.
func (p *process) lapse() line {
	p.t.Helper()
	for text := range p.lines {
		if l := p.parse(text); l.Type == "expired" || l.Type == "updated" && l.Unheard {
			return l
		} else if l.Type != "progress" {
			p.t.Fatalf("%v printed %s, want a mark or an expiry", p.cmd.Args[1:], text)
		}
	}
	return p.next("expired") // This reports the exit.
}

// finish waits for the process to exit with code, and returns its remaining lines.
func (p *process) finish(code int) (lines []line) {
	p.t.Helper()
	p.stdin.Close()
	for text := range p.lines {
		lines = append(lines, p.parse(text))
	}
	if got := p.wait(); got != code {
		p.t.Fatalf("%.200v exited %d, want %d:\n%s", p.cmd.Args[1:], got, code, &p.stderr)
	}
	return lines
}

func (p *process) signal(sig syscall.Signal) *process {
	p.t.Helper()
	check(p.t, p.cmd.Process.Signal(sig))
	return p
}

func (p *process) feed(input string) *process {
	io.WriteString(p.stdin, input) // If the process has exited, finish says why.
	return p
}

// fails requires exit code 1, and an error that mentions want.
func (p *process) fails(want string) {
	p.t.Helper()
	if p.finish(1); !strings.Contains(p.stderr.String(), want) {
		p.t.Errorf("%.200v failed without saying %q:\n%s", p.cmd.Args[1:], want, &p.stderr)
	}
}

// run runs a command that must succeed.
func (s shell) run(args ...string) []line {
	s.t.Helper()
	return s.start(args...).finish(0)
}

// read returns the events of a read, which must end by stating its staleness.
func (s shell) read(args ...string) []line {
	s.t.Helper()
	return s.eventsOf(args, s.run(append([]string{"read"}, args...)...))
}

// readShrinking is read for a stream whose oldest events are being removed. A read that
// the removal overtakes must fail, and say so. It is then begun again, as long as the removal has advanced.
func (s shell) readShrinking(stream string) []line {
	s.t.Helper()
	for start := uint64(0); ; {
		p := s.start("read", stream)
		var lines []line
		for text := range p.lines {
			lines = append(lines, p.parse(text))
		}
		var shard, next uint64
		if p.wait() == 1 {
			_, _ = fmt.Sscanf(p.stderr.String(), "tideline: retention has removed these records; shard %d goes on at offset %d", &shard, &next)
		}
		for _, l := range lines {
			if l.Type == "event" && (l.Offset < start || next > start && l.Offset+1 >= next) {
				s.t.Fatalf("a read gave %+v, though the last was told to go on at %d, and this one at %d", l, start, next)
			}
		}
		if next <= start {
			p.finish(0)
			return s.eventsOf([]string{stream}, lines)
		}
		start = next
	}
}

func (s shell) eventsOf(args []string, lines []line) []line {
	s.t.Helper()
	if last := lines[len(lines)-1]; last.Type != "progress" || last.Staleness == nil || last.Cursor == "" {
		s.t.Fatalf("read %v ended with %+v", args, last)
	}
	return lines[:len(lines)-1]
}

// expect requires that a read gives these payloads, separated by spaces.
func (s shell) expect(want string, args ...string) {
	s.t.Helper()
	var got []string
	for _, l := range s.read(args...) {
		got = append(got, l.Data)
	}
	if strings.Join(got, " ") != want {
		s.t.Errorf("read %v gave %.200q, want %q", args, got, want)
	}
}

// expectAcked requires that events are "0", "1" and so on, each where its ack said.
func expectAcked(t *testing.T, events, acks []line) {
	t.Helper()
	if len(events) != len(acks) {
		t.Fatalf("%d appends were acknowledged, and there are %d events", len(acks), len(events))
	}
	for i, e := range events {
		if a := acks[i]; e.Data != fmt.Sprint(i) || e.Shard != a.Shard || e.Epoch != a.Epoch || e.Offset != a.Offset {
			t.Fatalf("event %d is %+v, and was acknowledged as %+v", i, e, a)
		}
	}
}

func numbers(from, to int) string {
	var text strings.Builder
	for i := from; i < to; i++ {
		fmt.Fprintln(&text, i)
	}
	return text.String()
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(patience); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
