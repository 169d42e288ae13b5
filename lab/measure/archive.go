package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

var (
	archiveURL  = flag.String("archive", "", "for archive, an s3:// URL with its ?endpoint= (default: a temporary directory)")
	bucketDelay = flag.Duration("bucket-delay", 0, "for archive, what a proxy adds to each request to that endpoint")
)

// Each of three nodes then uploads as much as one of Harborline's five, in packs of about the same size.
const (
	archiveShards, archiveRate, archiveEventBytes = 16, 90_000, 350
	archiveLoadFor                                = 30 * time.Second
	// Each round replays one stream of each shard, after a restart.
	archiveRounds = 7
)

// archive plays one load without an archive and with one, and then reads what the disks have given up.
func archive(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "tideline-archive-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	location, stop, err := delayed(cmp.Or(*archiveURL, "file://"+dir))
	if err != nil {
		return err
	}
	defer stop()
	play := func(flags []string, steps ...func(*rig, context.Context) error) error {
		log.Printf("with the flags %v", flags)
		r, err := startRigWith(ctx, localcluster.Config{Binary: *program, Shards: archiveShards, Args: append(flags, "--pack-after", "6s")})
		if err != nil {
			return err
		}
		defer r.close()
		for _, step := range steps {
			if err := errors.Join(evict(dir), step(r, ctx)); err != nil {
				return err
			}
		}
		return nil
	}
	if err := play(nil, (*rig).loadToArchive); err != nil {
		return err
	}
	return play([]string{"--archive", location, "--local", "1s"},
		(*rig).loadToArchive, (*rig).awaitEviction, (*rig).replayArchived, (*rig).readColdShard, (*rig).refill, (*rig).beginManyStreams)
}

// delayed puts a proxy in front of an archive's endpoint, if requests are to be delayed.
func delayed(location string) (_ string, stop func(), _ error) {
	u, err := url.Parse(location)
	if err != nil || *bucketDelay == 0 {
		return location, func() {}, err
	}
	options := u.Query()
	endpoint, err := url.Parse(options.Get("endpoint"))
	if err != nil || endpoint.Host == "" {
		return "", nil, errors.New("-bucket-delay needs an -archive with ?endpoint=")
	}
	forward := httputil.NewSingleHostReverseProxy(endpoint)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(*bucketDelay)
		forward.ServeHTTP(w, r)
	}))
	options.Set("endpoint", proxy.URL)
	u.RawQuery = options.Encode()
	return u.String(), proxy.Close, nil
}

func archivedStream(kind string, round, shard int) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint(kind, "/", round, "/", i); int(api.ShardOf(name, archiveShards)) == shard {
			return name
		}
	}
}

// loadToArchive begins a stream for every ten events. Among them are brief streams to replay, and long ones that last throughout.
func (r *rig) loadToArchive(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var appends sync.WaitGroup
	send := func(stream string, events int) {
		payloads := make([]byte, events*archiveEventBytes)
		rand.Read(payloads)
		done := func(_ client.Ack, err error) {
			if appends.Done(); err != nil {
				fail(err)
			}
		}
		appends.Add(1)
		if err := r.client.AppendAsync(ctx, stream, done, slices.Collect(slices.Chunk(payloads, archiveEventBytes))...); err != nil {
			done(client.Ack{}, err)
		}
	}
	began := time.Now()
	cores := r.coresDuring(func() {
		for step := range replayEvents {
			time.Sleep(time.Until(began.Add(archiveLoadFor * time.Duration(step) / replayEvents)))
			for i := range int(archiveRate*archiveLoadFor/time.Second) / replayEvents / 10 {
				send(fmt.Sprint("other/", step, "/", i), 10)
			}
			for i := range archiveRounds * archiveShards {
				if send(archivedStream("long", i/archiveShards, i%archiveShards), 1); i%(replayEvents/2) == step {
					send(archivedStream("brief", i/archiveShards, i%archiveShards), replayEvents)
				}
			}
		}
		appends.Wait()
		time.Sleep(10 * time.Second) // Packing and archiving catch up.
	})
	log.Printf("%d events a second: %.2f cores a node", archiveRate, cores*float64(time.Since(began))/float64(archiveLoadFor))
	return context.Cause(ctx)
}

func (r *rig) awaitEviction(ctx context.Context) error {
	hasPacks := func(n *localcluster.Node) bool {
		packs, _ := filepath.Glob(filepath.Join(n.Dir, "packs/*/*.pack"))
		return len(packs) > 0
	}
	for ctx.Err() == nil && slices.ContainsFunc(r.cluster.Nodes(), hasPacks) {
		time.Sleep(time.Second)
	}
	status, err := r.cluster.Node(0).Status(ctx)
	indexes, _ := sizeOf(filepath.Join(r.cluster.Node(0).Dir, "archive-indexes"))
	log.Printf("archived: %d MB in %d packs, and each node has %.1f MB of indexes", status.GetArchive().GetBytes()/1e6, status.GetArchive().GetPacks(), float64(indexes)/1e6)
	return err
}

// replayArchived reads no pack twice without a restart between.
func (r *rig) replayArchived(ctx context.Context) error {
	for _, kind := range []string{"brief", "long"} {
		var took []time.Duration
		var cpu time.Duration
		for round := range archiveRounds {
			localcluster.Kill(r.cluster.Nodes()...)
			if err := errors.Join(r.cluster.Boot(ctx), r.cluster.WaitRepaired(ctx)); err != nil {
				return err
			}
			cpu -= r.cluster.Usage().CPU
			for shard := range archiveShards {
				began := time.Now()
				events, _, err := readAll(func(o client.ReadOptions) (client.Page, error) {
					return r.client.Read(ctx, archivedStream(kind, round, shard), o)
				})
				if took = append(took, time.Since(began).Round(10*time.Microsecond)); err != nil || events != replayEvents {
					return errors.Join(err, fmt.Errorf("a replay gave %d events, not %d", events, replayEvents))
				}
			}
			cpu += r.cluster.Usage().CPU
		}
		printWaits(fmt.Sprintf("cold replay of a %s stream, for %v of CPU", kind, (cpu/time.Duration(len(took))).Round(100*time.Microsecond)), took)
	}
	return nil
}
