package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"github.com/harborline/tideline/api"
)

// caseTTL is so long that no case's member loses its lease.
const caseTTL = 10 * time.Minute

// A caseMember has one event in hand at a time, by any client.
type caseMember interface {
	take() (event string, _ error)
	acknowledge() error
	// fail asks for a delay, unless that is 0.
	fail(delay time.Duration) error
	// leave returns once the member has ended.
	leave() error
}

// A joinFunc joins a group that is named as its streams' prefix. The member lasts no longer than ctx.
type joinFunc func(ctx context.Context, group string) (caseMember, error)

type driverMember struct {
	*driver
	ctx              context.Context
	member, delivery int
}

func (d *driver) joinCase(ctx context.Context, group string) (caseMember, error) {
	r := d.begin(command{Do: "join", Name: group, Text: group, TTLMs: caseTTL.Milliseconds()})(ctx)
	return &driverMember{driver: d, ctx: ctx, member: r.ID}, r.err()
}

func (m *driverMember) do(c command) reply { return m.begin(c)(m.ctx) }

func (m *driverMember) take() (string, error) {
	r := m.do(command{Do: "take", Of: m.member})
	if m.delivery = r.ID; len(r.Events) == 0 {
		return "", fmt.Errorf("no event came: %s", r.Error)
	}
	return r.Events[0].Text, nil
}

func (m *driverMember) acknowledge() error {
	return m.do(command{Do: "acknowledge", Of: m.delivery}).err()
}

func (m *driverMember) fail(delay time.Duration) error {
	if delay == 0 {
		return m.do(command{Do: "fail", Of: m.delivery}).err()
	}
	return m.do(command{Do: "postpone", Of: m.delivery, DelayMs: delay.Milliseconds()}).err()
}

func (m *driverMember) leave() error {
	m.do(command{Do: "leave", Of: m.member})
	r := m.do(command{Do: "take", Of: m.member})
	if len(r.Events) > 0 {
		return fmt.Errorf("it got %q as it left", r.Events[0].Text)
	}
	return r.err()
}

// A grpcMember follows api/tideline.proto, with no client in between.
type grpcMember struct {
	ctx     context.Context
	node    api.TidelineClient
	batches api.Tideline_ConsumeClient
	last    *api.Batch
}

func joinByGRPC(addr, token string, trust *tls.Config) joinFunc {
	return func(ctx context.Context, group string) (caseMember, error) {
		conn, err := grpc.NewClient(addr, grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(trust)))
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		m := &grpcMember{ctx: metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token), node: api.NewTidelineClient(conn)}
		m.batches, err = m.node.Consume(m.ctx, &api.ConsumeRequest{Group: group, Streams: &group, TtlMs: uint32(caseTTL.Milliseconds()), MaxEvents: 1})
		return m, err
	}
}

func (m *grpcMember) take() (_ string, err error) {
	for err == nil {
		if m.last, err = m.batches.Recv(); err == nil {
			err = m.say(new(api.AcknowledgeRequest))
		}
		if err == nil && len(m.last.Events) > 0 {
			return string(m.last.Events[0].Data), nil
		}
	}
	return "", err
}

func (m *grpcMember) say(r *api.AcknowledgeRequest) error {
	r.Member = m.last.Member
	return errOf(m.node.Acknowledge(m.ctx, r))
}

func (m *grpcMember) acknowledge() error {
	return m.say(&api.AcknowledgeRequest{Ids: []uint64{m.last.Id}})
}
func (m *grpcMember) leave() error { return m.say(&api.AcknowledgeRequest{Leave: true}) }

func (m *grpcMember) fail(delay time.Duration) error {
	failure := &api.AcknowledgeRequest_Failure{Id: m.last.Id, Error: "as ordered", RetryAfterMs: uint32(delay.Milliseconds())}
	return m.say(&api.AcknowledgeRequest{Failures: []*api.AcknowledgeRequest_Failure{failure}})
}

// A commandMember is `tideline consume`. Its COMMAND prints each event, and reads a status and a delay from descriptor 3.
type commandMember struct {
	process  *exec.Cmd
	events   *bufio.Reader
	verdicts *os.File
}

func joinByCommand(binary string, env []string) joinFunc {
	const script = `cat; read status delay <&3; [ -z "$delay" ] || echo $delay >$TIDELINE_RETRY_AFTER_FILE; exit $status`
	return func(ctx context.Context, group string) (caseMember, error) {
		orders, verdicts, err := os.Pipe()
		if err != nil {
			return nil, err
		}
		defer orders.Close()
		context.AfterFunc(ctx, func() { verdicts.Close() })
		cmd := exec.CommandContext(ctx, binary, "consume", group, "--streams", group, "--max-batch", "1", "--ttl", caseTTL.String(), "--drain", "1m", "--", "sh", "-c", script)
		cmd.Env, cmd.ExtraFiles, cmd.SysProcAttr = append(os.Environ(), env...), []*os.File{orders}, nodeAttributes()
		events, err := cmd.StdoutPipe()
		if err == nil {
			err = cmd.Start()
		}
		return &commandMember{cmd, bufio.NewReader(events), verdicts}, err
	}
}

func (m *commandMember) take() (string, error) {
	line, err := m.events.ReadString('\n')
	return strings.TrimSpace(line), err
}

func (m *commandMember) acknowledge() error { return errOf(fmt.Fprintln(m.verdicts, 0)) }

func (m *commandMember) fail(delay time.Duration) error {
	if delay == 0 {
		return errOf(fmt.Fprintln(m.verdicts, 1))
	}
	return errOf(fmt.Fprintln(m.verdicts, 1, delay))
}

func (m *commandMember) leave() error {
	return errors.Join(m.process.Process.Signal(syscall.SIGTERM), m.process.Wait())
}
