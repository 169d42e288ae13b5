package soak

import (
	"fmt"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

const (
	flapEvery  = 10 * time.Second
	flapShards = 32
	// A shard's entry in the map may take baseBytes, and hourlyBytes more for each hour
	// of flapping. With 256 shards that is 7 MB after a day, when retention begins to prune.
	baseBytes, hourlyBytes = 4 << 10, 1 << 10
)

// A Flaw is what goes wrong with a node, again and again.
type Flaw struct {
	Name       string
	lasts      time.Duration
	begin, end func(*sim.Node)
}

// Flaws are the ways in which Flap can have a node fail.
var Flaws = []Flaw{
	{"dies", 2 * time.Second, (*sim.Node).Kill, (*sim.Node).Start},
	{"stalls", 1500 * time.Millisecond, (*sim.Node).StallDisk, (*sim.Node).ResumeDisk},
	{"freezes", 1500 * time.Millisecond, (*sim.Node).Pause, (*sim.Node).Resume},
}

// Flap has one of five nodes suffer a flaw every ten seconds, while every shard takes
// appends. Each epoch that has a record stays in the map for the retention of a day, so
// Flap fails t unless the cluster soon stops giving that node work to lose.
func Flap(t sim.T, config Config, flaw Flaw) {
	t.Helper()
	c := sim.New(t, sim.Config{Seed: config.Seed, Nodes: 5, Shards: flapShards, Retention: 24 * time.Hour})
	client := c.NewClient()
	for shard := range record.ShardID(flapShards) {
		stream := c.NameIn(shard)
		c.Every(2*time.Second, func() {
			client.Append(stream, client.Unique()).Then = func(op *sim.Op) {
				if op.Err != nil {
					c.Failf("L4: an append failed, though four nodes are well: %v\n%s", op.Err, c.Describe())
				}
			}
		})
	}
	flapper := c.Writer(0)
	c.Every(flapEvery, func() {
		flaw.begin(flapper)
		c.After(flaw.lasts, func() { flaw.end(flapper) })
	})
	c.Every(memory, func() { c.Forget(memory) })

	allowed := flapShards * (baseBytes + int(hourlyBytes*config.Duration.Hours()))
	const reports = 12
	for range reports {
		c.Run(config.Duration / reports)
		changes, segments, size := 0, 0, len(c.Map().Encode())
		for _, s := range c.Map().Shards {
			changes += int(s.Open().Epoch) - 1
			for range s.Backward(shardmap.NoEnd) {
				segments++
			}
		}
		fmt.Fprintf(config.Report, "%10v: %d epoch changes in %d shards; the map has %d segments in %d bytes\n",
			c.Now().Round(time.Minute), changes, flapShards, segments, size)
		if size > allowed {
			c.Failf("L5: a node that %s has grown the map to %d bytes, and %d are allowed for the whole run", flaw.Name, size, allowed)
		}
	}
}
