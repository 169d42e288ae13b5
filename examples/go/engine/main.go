// Command engine is a workflow engine. Run as many as you like: they share the runs among them.
//
// A run is a stream under runs/, which begins with the event "started". The answer to each event
// is to do the next step and append its name. So the stream is both the run's queue and its history.
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/harborline/tideline/client"
)

// next has the step that follows each.
var next = map[string]string{"started": "fetched", "fetched": "built", "built": "tested", "tested": "done"}

func main() {
	addr := flag.String("addr", "127.0.0.1:7400", "the cluster's nodes, separated by commas")
	stepTime := flag.Duration("step", time.Second, "how long each step takes")
	ttl := flag.Duration("ttl", 5*time.Second, "how long this engine's runs wait for it, if it dies")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	c, err := client.New(client.Config{Addrs: strings.Split(*addr, ",")})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	e := engine{c, *stepTime}
	if err := c.Consume(ctx, "engines", "runs/", client.ConsumeOptions{TTL: *ttl}, e.advance); err != nil {
		log.Fatal(err)
	}
}

type engine struct {
	client   *client.Client
	stepTime time.Duration
}

// advance takes a run one step further. After an error, the group gives it the event again.
func (e engine) advance(ctx context.Context, last client.Event) error {
	step, unfinished := next[string(last.Data)]
	if !unfinished {
		log.Printf("%s: %q", last.Name, last.Data)
		return nil
	}
	if err := e.work(ctx); err != nil {
		return err
	}
	// After a crash an event may come twice. The condition keeps its step from being recorded twice.
	_, err := e.client.AppendWith(ctx, last.Name, client.AppendOptions{IfLast: new(last.Cursor())}, []byte(step))
	if errors.Is(err, client.ErrConflict) {
		return nil
	}
	return err
}

// work stands for a real step, which must be safe to repeat.
func (e engine) work(ctx context.Context) error {
	select {
	case <-time.After(e.stepTime):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
