package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/harborline/tideline/client"
)

func ExampleClient_Append() {
	c, err := client.New(client.Config{Addrs: nodes})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx := context.Background()

	_, err = c.Append(ctx, "parcel/17", []byte("collected"), []byte("sorted"))
	switch {
	case errors.Is(err, client.ErrRefused):
		log.Fatal("not stored, so it is safe to try again: ", err)
	case errors.Is(err, client.ErrOutcomeUnknown):
		log.Fatal("perhaps stored, so read the stream before trying again: ", err)
	}

	page, err := c.ReadLast(ctx, "parcel/17", 2, 0)
	if err != nil {
		log.Fatal(err)
	}
	for _, e := range page.Events {
		fmt.Println(string(e.Data))
	}
	// Output:
	// collected
	// sorted
}

func ExampleClient_Register() {
	c, err := client.New(client.Config{Addrs: nodes})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx := context.Background()

	lease, err := c.Register(ctx, client.Instance{
		Service: "billing", Name: "billing-1", Endpoint: "10.0.0.1:8080", TTL: 10 * time.Second,
	}, client.LeaseOptions{OnChange: func(s client.LeaseStatus) {
		if s.State == client.AtRisk {
			log.Print("others may think that we are gone")
		}
	}})
	if err != nil {
		log.Fatal(err)
	}
	defer lease.Deregister(ctx)

	listing, err := c.Discover(ctx, "billing", client.DiscoverOptions{})
	if err != nil {
		log.Fatal(err)
	}
	for _, in := range listing.Instances {
		fmt.Println(in.Name, "is at", in.Endpoint)
	}
	// Output: billing-1 is at 10.0.0.1:8080
}

func ExampleClient_View() {
	c, err := client.New(client.Config{Addrs: nodes})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx := context.Background()

	view, err := c.View(ctx, "routing")
	if err != nil {
		log.Fatal(err)
	}
	defer view.Close()
	changed := view.Changed()

	// Somewhere else, an instance starts.
	lease, err := c.Register(ctx, client.Instance{Service: "routing", Name: "routing-1", Endpoint: "10.0.0.2:8080"}, client.LeaseOptions{})
	if err != nil {
		log.Fatal(err)
	}
	defer lease.Deregister(ctx)

	<-changed
	for _, in := range view.Listing().Instances {
		fmt.Println(in.Endpoint)
	}
	// Output: 10.0.0.2:8080
}

// A consumer saves its cursor in the cluster, and goes on from it after a restart.
func ExampleClient_WatchStream() {
	c, err := client.New(client.Config{Addrs: nodes})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx := context.Background()

	cursor, err := c.LoadCursor(ctx, "invoicer")
	if err != nil {
		log.Fatal(err)
	}
	watcher, err := c.WatchStream(ctx, "orders", client.WatchOptions{After: cursor})
	if err != nil {
		log.Fatal(err)
	}
	defer watcher.Close()

	// Somewhere else, an order is placed.
	if _, err := c.Append(ctx, "orders", []byte("3 crates")); err != nil {
		log.Fatal(err)
	}

	for {
		e, err := watcher.Next(ctx)
		if err != nil {
			log.Fatal(err)
		}
		switch e.Type {
		case client.Resync:
			log.Print("some orders were trimmed before we read them")
		case client.Appended:
			fmt.Println("invoice for", string(e.Data))
			if _, err := c.SaveCursor(ctx, "invoicer", watcher.Cursor()); err != nil {
				log.Fatal(err)
			}
			return
		}
	}
	// Output: invoice for 3 crates
}
