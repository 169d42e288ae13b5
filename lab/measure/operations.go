package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// The cluster of `operations` begins with this much in it.
const (
	backlogEvents, backlogEventBytes = 100_000, 300
	manyInstances, manyValues        = 5000, 5000
)

// An operation is one job, done in each of four ways: by Go, gRPC, HTTP and the command line. A way that can't do it is nil.
type operation struct {
	name string
	ways [4]func() error
}

// A frontEnds reaches one node in each of those ways.
type frontEnds struct {
	ctx    context.Context
	addr   string
	client *client.Client
	grpc   api.TidelineClient
	// beforeBacklog is a cursor of the stream "backlog".
	beforeBacklog client.Cursor
}

// operations prints the median time of each operation on three idle nodes.
func operations(ctx context.Context) error {
	r, err := startRig(ctx, 3, 256)
	if err != nil {
		return err
	}
	defer r.close()
	addr := r.cluster.Addrs()[0]
	conn, err := grpc.NewClient(addr, grpc.WithNoProxy(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(api.MaxResponseBytes)))
	if err != nil {
		return err
	}
	defer conn.Close()
	f := &frontEnds{ctx: ctx, addr: addr, client: r.client, grpc: api.NewTidelineClient(conn)}
	if err := f.fill(); err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	defer table.Flush()
	fmt.Fprintln(table, "Go\tgRPC\tHTTP\tcommand\t  median, in ms")
	for _, op := range f.operations() {
		for way, do := range op.ways {
			took, err := medianOf(do)
			if err != nil {
				return fmt.Errorf("%s, in column %d: %w", op.name, way+1, err)
			}
			fmt.Fprint(table, took, "\t")
		}
		fmt.Fprintln(table, " ", op.name)
	}
	return nil
}

func medianOf(do func() error) (string, error) {
	const leastRuns, leastTime = 3, 300 * time.Millisecond
	if do == nil {
		return "-", nil
	}
	var took []time.Duration
	for first := time.Now(); len(took) < leastRuns || time.Since(first) < leastTime; {
		began := time.Now()
		if err := do(); err != nil {
			return "", err
		}
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	return fmt.Sprintf("%.2f", took[len(took)/2].Seconds()*1000), nil
}

func (f *frontEnds) fill() error {
	first, err := f.client.Append(f.ctx, "backlog", text(1))
	if err != nil {
		return err
	}
	f.beforeBacklog = first.Cursor()
	var writes errgroup.Group
	writes.SetLimit(32)
	for range backlogEvents / api.MaxBatchEvents {
		writes.Go(func() error {
			return errOf(f.client.Append(f.ctx, "backlog", slices.Repeat([][]byte{text(backlogEventBytes)}, api.MaxBatchEvents)...))
		})
	}
	for service, count := range map[string]int{"few": 10, "many": manyInstances} {
		for i := range count {
			in := client.Instance{Service: service, Name: strconv.Itoa(i), Endpoint: "10.0.0.1:8080", Meta: map[string]string{"zone": "a"}, TTL: time.Hour}
			writes.Go(func() error { return errOf(f.client.RegisterOnce(f.ctx, in, false)) })
		}
	}
	for i := range manyValues {
		writes.Go(func() error {
			return errOf(f.client.Put(f.ctx, "many/"+strconv.Itoa(i), text(100), client.PutOptions{}))
		})
	}
	return writes.Wait()
}

func text(size int) []byte { return bytes.Repeat([]byte("x"), size) }

func errOf[T any](_ T, err error) error { return err }

// byHTTP returns a function that makes a GET, or a POST if there is a body.
func (f *frontEnds) byHTTP(path string, body []byte) func() error {
	return func() error {
		return f.request(path, body, func(answer io.Reader) error { return errOf(io.Copy(io.Discard, answer)) })
	}
}

func (f *frontEnds) request(path string, body []byte, read func(io.Reader) error) error {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(f.ctx, method, "http://"+f.addr+"/v1/"+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return read(response.Body)
}

func (f *frontEnds) command(args string) *exec.Cmd {
	return exec.CommandContext(f.ctx, *program, append([]string{"--addr", f.addr}, strings.Fields(args)...)...)
}

func (f *frontEnds) byCommand(args string, input []byte) func() error {
	return func() error {
		var complaint bytes.Buffer
		cmd := f.command(args)
		cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(input), io.Discard, &complaint
		if err := cmd.Run(); err != nil {
			return fmt.Errorf("%w: %s", err, &complaint)
		}
		return nil
	}
}

// countBacklog calls next until that has reported all of the backlog's events.
func countBacklog(next func() (isEvent bool, _ error)) error {
	for left := backlogEvents; left > 0; {
		isEvent, err := next()
		if err != nil {
			return err
		}
		if isEvent {
			left--
		}
	}
	return nil
}

func scanBacklog(r io.Reader) error {
	lines := bufio.NewReaderSize(r, 64<<10)
	return countBacklog(func() (bool, error) {
		line, err := lines.ReadSlice('\n')
		return bytes.Contains(line, []byte("xxxxxxxx")), err
	})
}

func (f *frontEnds) watchByGo() error {
	w, err := f.client.WatchStream(f.ctx, "backlog", client.WatchOptions{After: f.beforeBacklog})
	if err != nil {
		return err
	}
	defer w.Close()
	return countBacklog(func() (bool, error) {
		e, err := w.Next(f.ctx)
		return e.Type == client.Appended, err
	})
}

func (f *frontEnds) watchByGRPC() error {
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	w, err := f.grpc.Watch(ctx, &api.WatchRequest{Source: &api.WatchRequest_Stream{Stream: "backlog"}, After: string(f.beforeBacklog)})
	if err != nil {
		return err
	}
	return countBacklog(func() (bool, error) {
		e, err := w.Recv()
		return e.GetType() == api.Event_APPENDED, err
	})
}

func (f *frontEnds) watchByHTTP() error {
	return f.request("watch?stream=backlog&after="+string(f.beforeBacklog), nil, scanBacklog)
}

func (f *frontEnds) watchByCommand() error {
	cmd := f.command("watch --stream backlog --after " + string(f.beforeBacklog))
	output, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	err = errors.Join(scanBacklog(output), cmd.Process.Kill())
	_ = cmd.Wait() // It reports the kill.
	return err
}
