// Command engine is a workflow engine. Run as many as you like: they share the runs among them.
//
// A run is a stream under runs/, which is both its queue and its history. It begins with the event "started".
// The engine fetches, builds and tests, and then waits for someone to append the signal "approved" or "rejected".
// If nobody has by the time that a timer fires, the run goes ahead. It ends as "done", "abandoned" or "failed".
// It fails too if its first events age out, so the retention must be longer than any run.
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/harborline/tideline/client"
)

// steps are the events that record each task, in order.
var steps = []string{"fetched", "built", "tested"}

const (
	// waited is the id and the payload of the timer.
	waited = "waited"
	// A task is tried so often before its run has failed.
	maxAttempts = 10
	// A run has far fewer events than this.
	maxHistory = 1000
)

func main() {
	var e engine
	addr := flag.String("addr", "127.0.0.1:7400", "the cluster's nodes, separated by commas")
	ttl := flag.Duration("ttl", 5*time.Second, "how long this engine's runs wait for it, if it dies")
	slots := flag.Int("slots", 32, "how many tasks it runs at once")
	flag.DurationVar(&e.stepTime, "step", time.Second, "how long each task takes")
	flag.DurationVar(&e.wait, "wait", 10*time.Second, "how long a tested run waits for a signal")
	flag.Float64Var(&e.flakiness, "flaky", 0, "the chance that a task fails, from 0 to 1")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	var err error
	if e.client, err = client.New(client.Config{Addrs: strings.Split(*addr, ",")}); err != nil {
		log.Fatal(err)
	}
	defer e.client.Close()
	// With Drain, an engine that is told to stop passes its idle runs on at once, and finishes its tasks.
	options := client.ConsumeOptions{TTL: *ttl, Concurrency: *slots, Drain: time.Minute}
	if err := e.client.Consume(ctx, "engines", "runs/", options, e.advance); err != nil {
		log.Fatal(err)
	}
}

type engine struct {
	client         *client.Client
	stepTime, wait time.Duration
	flakiness      float64
}

// advance takes a run one step further. The event only wakes it, and the history decides. So an event may
// come twice, and no cursor need be kept, which a restore would void. After an error the event comes again.
func (e engine) advance(ctx context.Context, woken client.Event) error {
	results := map[string]string{} // What to record for the task that this call has done.
	for {
		page, err := e.client.ReadLast(ctx, woken.Name, maxHistory, 0)
		if err != nil {
			return err
		}
		switch next := history(page.Events).next(); {
		case next == "":
			return nil
		case next == "started":
			if woken.Type != client.StreamDeleted {
				log.Printf("%s has an event, and no start: it has yet to begin, or retention or a deletion has removed it", woken.Name)
			}
			return nil
		case next == waited:
			// The time follows from the history, so setting it again changes nothing.
			due := history(page.Events).find("tested").Time.Add(e.wait)
			_, err = e.client.SetTimer(ctx, woken.Name, waited, due, []byte(waited), client.TimerOptions{IfLast: &page.Last})
		case slices.Contains(steps, next):
			if results[next] == "" {
				results[next], err = e.runTask(ctx, next, woken.Attempt)
			}
			if err == nil {
				_, err = e.client.AppendIf(ctx, woken.Name, page.Last, []byte(results[next]))
			}
		default:
			err = e.end(ctx, woken.Name, page.Last, next)
		}
		// A conflict says only that the stream has moved on. That may be a signal or a timer, and not this step.
		if !errors.Is(err, client.ErrConflict) {
			return err
		}
	}
}

// runTask does a step, and returns the event that records it. If it fails, it has the group try again later.
func (e engine) runTask(ctx context.Context, step string, attempt int) (result string, _ error) {
	failure := e.work(ctx)
	switch {
	case failure == nil:
		return step, nil
	case attempt < maxAttempts || ctx.Err() != nil:
		return "", client.RetryAfter(time.Duration(attempt)*e.stepTime, failure)
	}
	return "failed", nil
}

// end cancels the timer first, since nothing would after a crash in between.
func (e engine) end(ctx context.Context, run string, last client.Cursor, outcome string) error {
	if _, err := e.client.CancelTimer(ctx, run, waited, client.CancelOptions{IfLast: &last}); err != nil && !errors.Is(err, client.ErrNoTimer) {
		return err
	}
	_, err := e.client.AppendIf(ctx, run, last, []byte(outcome))
	if err == nil {
		log.Printf("%s: %s", run, outcome)
	}
	return err
}

// work stands for a real task, which must be safe to repeat.
func (e engine) work(ctx context.Context) error {
	select {
	case <-time.After(e.stepTime):
	case <-ctx.Done():
		return ctx.Err()
	}
	if rand.Float64() < e.flakiness {
		return errors.New("the task has failed")
	}
	return nil
}

// A history is a run's events, oldest first.
type history []client.Event

// find returns the first event that has one of some payloads, or nil.
func (h history) find(payloads ...string) *client.Event {
	for i, e := range h {
		if slices.Contains(payloads, string(e.Data)) {
			return &h[i]
		}
	}
	return nil
}

// next returns the event that the run needs next, or "" if it is over. A signal may come at any time, and the first counts.
func (h history) next() string {
	switch {
	case h.find("done", "abandoned", "failed") != nil:
		return ""
	case h.find("started") != nil:
	case h.find(steps...) != nil || h.find(waited) != nil: // It has outlasted the retention, which may have taken a signal too.
		return "failed"
	default:
		return "started"
	}
	verdict := h.find("approved", "rejected", waited)
	if verdict != nil && string(verdict.Data) == "rejected" {
		return "abandoned"
	}
	for _, step := range steps {
		if h.find(step) == nil {
			return step
		}
	}
	if verdict == nil {
		return waited
	}
	return "done"
}
