package main

import (
	"context"
	"log"
	"os"
	"path/filepath"
	"time"
)

func lone(ctx context.Context) error {
	// The pause is long enough for the nodes to fall asleep, and out of step with their tick.
	const tries, pause = 300, 13 * time.Millisecond
	r, err := startRig(ctx, 3, 256)
	if err != nil {
		return err
	}
	defer r.close()
	file, err := os.Create(filepath.Join(r.cluster.Dir(), "bare"))
	if err != nil {
		return err
	}
	defer file.Close()

	event := make([]byte, 256)
	err = sample("bare write and sync", tries, pause, func(int) error {
		if _, err := file.Write(event); err != nil {
			return err
		}
		return file.Sync()
	})
	if err != nil {
		return err
	}
	return sample("lone append", tries, pause, func(int) error {
		_, err := r.client.Append(ctx, "lone", event)
		return err
	})
}

func idle(ctx context.Context) error {
	if err := idleCost(ctx, 5, 256); err != nil {
		return err
	}
	return idleCost(ctx, 50, 2048)
}

func idleCost(ctx context.Context, nodes, shards int) error {
	const settle, period = 3 * time.Second, 8 * time.Second
	began := time.Now()
	r, err := startRig(ctx, nodes, shards)
	if err != nil {
		return err
	}
	defer r.close()
	founding := time.Since(began).Round(time.Millisecond)

	time.Sleep(settle)
	before := r.cluster.Usage()
	time.Sleep(period)
	after := r.cluster.Usage()
	log.Printf("%d nodes, %d shards: serving after %v; an idle node takes %.3f cores and %d MB", nodes, shards, founding,
		(after.CPU-before.CPU).Seconds()/period.Seconds()/float64(nodes), after.RSS/uint64(nodes)/1e6)
	return nil
}
