package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"slices"
	"time"
)

const (
	coldStreams = 1000
	coldEvents  = 100
	coldBytes   = 400
	bulkBytes   = 4000
	bulkStreams = 10_000
)

func history(ctx context.Context) error {
	r, err := startRig(ctx, 3, 256)
	if err != nil {
		return err
	}
	defer r.close()
	began := time.Now()
	if err := r.fill(ctx); err != nil {
		return err
	}
	if err := r.cluster.WaitRepaired(ctx); err != nil {
		return err
	}
	log.Printf("%.1f GB on each node's disk after %v", float64(r.cluster.Usage().Disk)/3e9, time.Since(began).Round(time.Second))

	if err := r.restart(ctx, r.cluster.Node(0)); err != nil {
		return err
	}
	if err := r.restart(ctx, r.cluster.Nodes()...); err != nil {
		return err
	}
	for _, from := range []string{"the disk", "the page cache"} {
		err := sample("last events of a cold stream, from "+from, coldStreams, 0, func(i int) error {
			page, err := r.client.ReadLast(ctx, coldStream(i), coldEvents, 0)
			if err == nil && len(page.Events) != coldEvents {
				return fmt.Errorf("%s has %d events", coldStream(i), len(page.Events))
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func coldStream(i int) string { return fmt.Sprint("cold-", i%coldStreams) }

// fill spreads each cold stream's events evenly through the whole history, so that
// no two of them lie together.
func (r *rig) fill(ctx context.Context) error {
	const steps = coldStreams * coldEvents
	noise := make([]byte, *gigabytes*1e9/steps)
	rand.Read(noise)
	bulk := slices.Collect(slices.Chunk(noise, bulkBytes))
	return inParallel(ctx, steps, 128, func(ctx context.Context, i int) error {
		if _, err := r.client.Append(ctx, fmt.Sprint("bulk-", i%bulkStreams), bulk...); err != nil {
			return err
		}
		_, err := r.client.Append(ctx, coldStream(i), noise[:coldBytes])
		return err
	})
}
