// Worker runs executions, and uses Tideline to say that it is alive, which
// executions it owns, and what each has done. See examples/README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/client"
)

const ttl = 3 * time.Second

type worker struct {
	tideline *client.Client
	endpoint string
	step     time.Duration
}

func main() {
	addr := flag.String("addr", "127.0.0.1:7400", "any Tideline node")
	step := flag.Duration("step", 3*time.Second, "how long each step of an execution takes")
	flag.Parse()

	c, err := client.New(client.Config{Addrs: []string{*addr}})
	if err != nil {
		log.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	w := worker{c, listener.Addr().String(), *step}
	http.HandleFunc("POST /run/{id}", w.start)
	go func() { log.Fatal(http.Serve(listener, nil)) }()

	// The client renews the lease by itself. If this process dies, it expires.
	self := client.Instance{Service: "workers", Name: w.endpoint, Endpoint: w.endpoint, TTL: ttl}
	lease, err := c.Register(context.Background(), self, client.LeaseOptions{})
	if err != nil {
		log.Fatal(err)
	}
	log.Println("working at", w.endpoint)
	<-lease.Done()
	log.Fatal(lease.Status().Err)
}

// start claims an execution. With IfAbsent, a registration is a lock that is
// released when its holder dies.
func (w worker) start(response http.ResponseWriter, r *http.Request) {
	name := "executions/" + r.PathValue("id")
	owner := client.Instance{Service: name, Name: "owner", Endpoint: w.endpoint, TTL: ttl}
	switch lease, err := w.tideline.Register(r.Context(), owner, client.LeaseOptions{IfAbsent: true}); {
	case errors.Is(err, client.ErrConflict): // It is running already.
	case err != nil:
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
	default:
		log.Println("running", name)
		go func() {
			ctx := context.Background()
			if err := w.run(ctx, name); err != nil {
				log.Println(name, err)
			}
			_, _ = lease.Deregister(ctx) // If this fails, the lease expires.
		}()
	}
}

// run goes on from the execution's last event. Each append requires that the one
// before it is still the last, so a worker that was paused and replaced can't
// record a step a second time.
func (w worker) run(ctx context.Context, stream string) error {
	steps := []string{"fetched", "built", "tested", "done"}
	past, err := w.tideline.ReadLast(ctx, stream, 1, 0)
	if err != nil {
		return err
	}
	last := past.Last
	if last != "" && len(past.Events) == 0 {
		return errors.New("it has run before, and its events have aged out")
	}
	for _, e := range past.Events {
		// Go by the last step's name and not by a count: retention may have removed the first.
		name, _, _ := strings.Cut(string(e.Data), " ")
		steps = steps[slices.Index(steps, name)+1:]
	}
	for _, step := range steps {
		time.Sleep(w.step)
		ack, err := w.tideline.AppendIf(ctx, stream, last, fmt.Appendf(nil, "%s at %s", step, w.endpoint))
		if err != nil {
			return err
		}
		last = ack.Cursor()
	}
	return nil
}
