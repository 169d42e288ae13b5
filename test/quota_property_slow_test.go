//go:build slow

package test

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// A ring is a namespace that trims, with the test's own record of what it should have.
type ring struct {
	cluster
	own    *client.Client
	random *rand.Rand
	// sizes has those of each stream's events, oldest first.
	sizes [ringStreams][]int
}

const ringStreams, ringQuota = 40, 4_000_000

func ringStream(i int) string { return fmt.Sprint("ring/", i) }

// bytes returns bounds on what the quota counts, which is the payloads and a little for each.
func (r *ring) bytes() (least, most int) {
	for _, size := range slices.Concat(r.sizes[:]...) {
		least, most = least+size, most+size+64
	}
	return least, most
}

// fillTo appends bursts to the ring and to a neighbour, until the ring has some hundredths of its quota.
func (r *ring) fillTo(percent int) {
	for most := 0; most < ringQuota/100*percent; _, most = r.bytes() {
		i, size, burst := r.random.IntN(ringStreams), 2000+r.random.IntN(6000), 1+r.random.IntN(4)
		for _, stream := range []string{ringStream(i), fmt.Sprint("neighbour/", i)} {
			_, err := r.own.Append(deadline(r.t), stream, slices.Repeat([][]byte{make([]byte, size)}, burst)...)
			check(r.t, err)
		}
		r.sizes[i] = append(r.sizes[i], slices.Repeat([]int{size}, burst)...)
	}
}

// readAll checks that each stream has its newest events, and returns how many have gone.
func (r *ring) readAll() (gone int) {
	for i, had := range r.sizes {
		page, err := r.own.ReadLast(deadline(r.t), ringStream(i), 1000, 0)
		check(r.t, err)
		var has []int
		for _, e := range page.Events {
			has = append(has, len(e.Data))
		}
		if !slices.Equal(has, had[max(len(had)-len(has), 0):]) {
			r.t.Fatalf("stream %d has events of the sizes %v, and had %v", i, has, had)
		}
		r.sizes[i], gone = has, gone+len(had)-len(has)
	}
	return gone
}

func TestAQuotaDropsOnlyWhatDoesNotFit(t *testing.T) {
	t.Parallel()
	for shards, restored := range map[int]int{256: 256, 1: 3} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			t.Parallel()
			fillARingThroughFaults(t, shards, restored)
		})
	}
}

func fillARingThroughFaults(t *testing.T, shards, restoredShards int) {
	r := &ring{random: rand.New(rand.NewPCG(1, 0))}
	found := func(shards int) {
		nodes := clustertest.Start(t, localcluster.Config{Shards: shards, Args: []string{"--pack-after", "8s"}})
		r.cluster = cluster{nodes, shell{t, nodes.Addrs()}}
		r.own = r.ownClient()
	}
	found(shards)
	r.run("namespace", "set", "ring/", "--quota", fmt.Sprint(ringQuota), "--when-full", "trim", "--yes")
	for _, step := range []struct {
		name string
		do   func()
	}{
		{"a recount", func() { r.run("delete", "ring/unused") }},
		{"a failover", func() { r.Node(0).Kill() }},
		{"a restart", func() {
			check(t, r.Node(0).Start())
			check(t, r.WaitRepaired(deadline(t)))
		}},
		{"a jump in offsets", func() {
			file := filepath.Join(t.TempDir(), "backup")
			r.run("backup", file)
			localcluster.Kill(r.Nodes()...)
			found(restoredShards)
			r.run("restore", file)
		}},
	} {
		r.fillTo(98)
		step.do()
		before, _ := r.bytes()
		time.Sleep(3 * time.Second) // A trim would come within two.
		if gone := r.readAll(); gone > 0 && before < ringQuota/1000*985 {
			t.Fatalf("after %s, %d events went from %d bytes", step.name, gone, before)
		}
		r.fillTo(102)
		eventually(t, "the ring is within its quota after "+step.name, func() bool {
			r.readAll()
			_, most := r.bytes()
			return most <= ringQuota
		})
		time.Sleep(2 * time.Second) // For the other writers' part of that trim.
		r.readAll()
		if _, most := r.bytes(); most < ringQuota/16*15 {
			t.Fatalf("after %s, a trim left %d bytes of a quota of %d", step.name, most, ringQuota)
		}
	}
}
