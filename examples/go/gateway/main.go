// Gateway hands executions to live workers, and streams their events back to the
// caller. It keeps no state of its own. See examples/README.md.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"github.com/harborline/tideline/client"
)

type gateway struct {
	tideline *client.Client
	workers  *client.View
}

func main() {
	addr := flag.String("addr", "127.0.0.1:7400", "any Tideline node")
	listen := flag.String("listen", "127.0.0.1:8080", "where to take requests")
	flag.Parse()

	c, err := client.New(client.Config{Addrs: []string{*addr}})
	if err != nil {
		log.Fatal(err)
	}
	// A view keeps itself current, so choosing a worker asks nobody.
	workers, err := c.View(context.Background(), "workers")
	if err != nil {
		log.Fatal(err)
	}
	http.HandleFunc("POST /executions/{id}", gateway{c, workers}.execute)
	log.Println("listening on", *listen)
	log.Fatal(http.ListenAndServe(*listen, nil))
}

func (g gateway) execute(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	if err := g.stream(ctx, r.PathValue("id"), w); err != nil {
		fmt.Fprintln(w, "failed:", err)
	}
}

// stream writes an execution's events, from its first, until it is done.
func (g gateway) stream(ctx context.Context, id string, w http.ResponseWriter) error {
	name := "executions/" + id
	// The cluster remembers a stream's last cursor for longer than its events.
	if end, err := g.tideline.ReadLast(ctx, name, 1, 0); err != nil {
		return err
	} else if end.Last != "" && len(end.Events) == 0 {
		return errors.New("it has run before, and its events have aged out")
	}
	past, err := g.tideline.Read(ctx, name, client.ReadOptions{})
	if err != nil {
		return err
	}
	show := func(e client.Event) (done bool) {
		if e.Type == client.Appended {
			fmt.Fprintf(w, "%s\n", e.Data)
			_ = http.NewResponseController(w).Flush()
		}
		return bytes.HasPrefix(e.Data, []byte("done"))
	}
	for _, e := range past.Events {
		if show(e) {
			return nil
		}
	}

	// The watch starts exactly where the read ended.
	events, err := g.tideline.WatchStream(ctx, name, client.WatchOptions{After: past.Cursor()})
	if err != nil {
		return err
	}
	defer events.Close()
	owner, err := g.tideline.View(ctx, name)
	if err != nil {
		return err
	}
	go g.keepRunning(ctx, id, owner)
	for {
		if e, err := events.Next(ctx); err != nil || show(e) {
			return err
		}
	}
}

// keepRunning offers the execution to a worker whenever it has no owner: at the
// start, and after an owner's lease has expired.
func (g gateway) keepRunning(ctx context.Context, id string, owner *client.View) {
	defer owner.Close()
	caller := http.Client{Timeout: time.Second}
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		workers := g.workers.Listing().Instances
		if len(owner.Listing().Instances) > 0 || len(workers) == 0 {
			continue
		}
		worker := workers[rand.N(len(workers))]
		if response, err := caller.Post("http://"+worker.Endpoint+"/run/"+url.PathEscape(id), "", nil); err == nil {
			response.Body.Close()
		}
	}
}
