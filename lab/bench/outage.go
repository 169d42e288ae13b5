package bench

import (
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/lab/bench/faults"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/workload"
)

const everyNode = -1

// A blow is a time in which one node could certainly not talk with another, or with any.
type blow struct {
	node, peer int
	from, to   time.Duration
	// late has the nodes that went on taking packets after it began, and until when.
	late map[int]time.Duration
}

// stops reports whether x kept what a sent from b. The receiver's firewall does
// that, so it makes no difference whether a was late.
func (x blow) stops(a, b int, at time.Duration) bool {
	return max(x.from, x.late[b]) <= at && at < x.to &&
		(x.node == a && (x.peer == b || x.peer == everyNode) || x.node == b && (x.peer == a || x.peer == everyNode))
}

// An outage is a time in which one node, or each, could talk with no other.
type outage struct {
	node     int
	from, to time.Duration
}

// blowsOf errs on the side of too few, so that P4d stays sound.
func blowsOf(e workload.Event, o faults.Outcome, clock history.Clock) (blows []blow) {
	from, to := clock.At(o.Holds), clock.At(o.Lifts)
	late := map[int]time.Duration{}
	for node, at := range o.Late {
		late[node] = clock.At(at)
	}
	switch {
	case e.Do == workload.CutLink && !e.OneWay && len(o.Nodes) == 2 && e.Zone == nil:
		return []blow{{o.Nodes[0], o.Nodes[1], from, to, late}}
	case e.Do == workload.AddNode:
		from, to = 0, clock.At(o.Began)
	case e.Do == workload.Kill && e.For == 0:
		to = history.Never
	case e.Do == workload.Kill, e.Do == workload.Stop, e.Do == workload.Pause:
	case e.Do == workload.Isolate && e.From != workload.FromClients:
	default:
		return nil
	}
	for _, node := range o.Nodes {
		blows = append(blows, blow{node, everyNode, from, to, late})
	}
	return blows
}

// outages returns the times that the blows together left a node, or all nodes, alone.
func outages(blows []blow, nodes int) (found []outage) {
	var edges []time.Duration
	for _, b := range blows {
		edges = slices.AppendSeq(append(edges, b.from, b.to), maps.Values(b.late))
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)

	for node := everyNode; node < nodes; node++ {
		for i := 1; i < len(edges); i++ {
			if !alone(blows, nodes, node, edges[i-1]) {
				continue
			}
			if last := len(found) - 1; last >= 0 && found[last].node == node && found[last].to == edges[i-1] {
				found[last].to = edges[i]
			} else {
				found = append(found, outage{node, edges[i-1], edges[i]})
			}
		}
	}
	return found
}

// alone reports whether nobody could hear node: it can't then get a write to a second replica.
func alone(blows []blow, nodes, node int, at time.Duration) bool {
	for a := range nodes {
		for b := range nodes {
			stopped := func(x blow) bool { return x.stops(a, b, at) }
			if a != b && (node == everyNode || node == a) && !slices.ContainsFunc(blows, stopped) {
				return false
			}
		}
	}
	return true
}
