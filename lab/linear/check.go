package linear

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/harborline/tideline/client"
)

// Counts says what a history was made of.
type Counts struct{ Swapped, Conflicts, Reads, Unknown, NoRoom int }

// Check reads the log of a cluster whose faults have healed, and searches for a
// legal order of the history. If there is none, it draws why in the HTML file picture.
func (h *History) Check(ctx context.Context, c *client.Client, picture string) (Counts, error) {
	var n [unknown + 1]int
	for _, op := range h.ops {
		n[op.Input.(step).result]++
	}
	counts := Counts{n[swapped], n[conflict], n[observed], n[unknown], len(h.noRoom)}
	if h.err != nil {
		return counts, h.err
	}
	if counts.Swapped == 0 {
		return counts, errors.New("no write succeeded")
	}

	logged, err := readChanges(ctx, c)
	if err != nil {
		return counts, fmt.Errorf("read the log back: %w", err)
	}
	for _, op := range h.ops {
		if s := op.Input.(step); s.result == swapped && !logged[s.effect()] {
			return counts, fmt.Errorf("acknowledged, and not in the log: %s", model.DescribeOperation(s, nil))
		}
	}
	for _, s := range h.noRoom {
		if logged[s.effect()] {
			return counts, fmt.Errorf("refused by a full disk, and in the log: %s", model.DescribeOperation(s, nil))
		}
	}
	verdict, info := porcupine.CheckOperationsVerbose(model, settle(h.ops, logged, h.now()), time.Minute)
	if verdict == porcupine.Ok {
		return counts, nil
	}
	return counts, errors.Join(fmt.Errorf("linearizability: %s; see %s", verdict, picture), porcupine.VisualizePath(model, info, picture))
}

// readChanges returns the effect of every record in the cluster.
func readChanges(ctx context.Context, c *client.Client) (map[change]bool, error) {
	cluster, err := c.Cluster(ctx)
	if err != nil {
		return nil, err
	}
	logged := map[change]bool{}
	for shard := range uint32(cluster.Shards) {
		holders := map[uint64]string{} // By incarnation.
		for options, more := (client.ReadOptions{}), true; more; {
			page, err := c.ReadShard(ctx, shard, options)
			if err != nil {
				return nil, err
			}
			for _, e := range page.Events {
				switch e.Type {
				case client.Appended:
					logged[change{register: e.Name, to: string(e.Data)}] = true
				case client.Registered:
					holders[e.Instance.Incarnation] = e.Instance.Meta["holder"]
					logged[change{register: e.Name, to: e.Instance.Meta["holder"]}] = true
				case client.Deregistered:
					logged[change{register: e.Name, from: holders[e.Instance.Incarnation]}] = true
				}
			}
			options.After, more = page.Cursor(), page.More
		}
	}
	return logged, nil
}
