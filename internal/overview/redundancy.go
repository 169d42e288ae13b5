package overview

import (
	"slices"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// Zones knows which zone each member is in.
type Zones struct {
	of map[string]string
	// usable counts the zones that have a member which isn't draining. A zone whose
	// members are all down counts, since the cluster is then at risk until they return.
	usable int
}

// ZonesOf returns the zones of the members in a node's map.
func ZonesOf(view *api.NodeStatus) Zones {
	of, usable := make(map[string]string), make(map[string]bool)
	for _, m := range view.Members {
		of[m.Address] = m.Zone
		if m.State != shardmap.Draining.String() {
			usable[m.Zone] = true
		}
	}
	return Zones{of, len(usable)}
}

// Crowded reports whether the nodes at addrs are in fewer zones than the cluster could give them.
func (z Zones) Crowded(addrs []string) bool {
	covered := make(map[string]bool)
	for _, addr := range addrs {
		covered[z.of[addr]] = true
	}
	return len(covered) < min(len(addrs), z.usable, shardmap.Copies)
}

// Shortage says what a shard lacks, given the replicas that are taking its records.
func (z Zones) Shortage(inSync []string) (ofReplicas, ofZones bool) {
	return len(inSync) < shardmap.Copies, z.Crowded(inSync)
}

// Voters returns the addresses of the voters in a node's map.
func Voters(view *api.NodeStatus) (addrs []string) {
	for _, m := range view.Members {
		if m.Voter {
			addrs = append(addrs, m.Address)
		}
	}
	return addrs
}

// voterProblems says what keeps the epoch store from surviving the loss of a node or a zone.
func voterProblems(summary *api.StatusResponse, zones Zones) (found []*api.Problem) {
	var voters, up, down []string
	for _, n := range summary.Nodes {
		if !n.Voter {
			continue
		}
		voters = append(voters, n.Address)
		if n.Up {
			up = append(up, n.Address)
		} else {
			down = append(down, n.Address)
		}
	}
	switch {
	case summary.Leader == "":
		return nil // The store isn't working at all, which the nodes say for themselves.
	case len(voters) < shardmap.Voters:
		found = append(found, api.ProblemShortOfVoters.Newf("the epoch store has only %d voters, so no shard can fail over while one of them is down: add a node", len(voters)))
	case len(down) > 0:
		found = append(found, api.ProblemNodeAbsent.Newf("the epoch store has no voter to spare: if %s loses power, the cluster will wait for %s or an operator."+
			" To restart one of them, use SIGTERM, and leave the other running", strings.Join(up, " or "), strings.Join(down, " and ")))
	}
	if zones.Crowded(voters) {
		found = append(found, api.ProblemShortOfVoters.New("the epoch store's voters are in too few zones, so the loss of one zone could stop it: "+mendZones))
	}
	return found
}

const mendZones = "if that lasts, bring back or add a node in a zone that is left out"

// shardProblems counts the shards that are down, and those that one more failure could stop.
// A shard that is moving has no writer, and then too few followers, only for a moment. But the
// epoch that it is leaving may have had too few for hours, and repair waits for that to close.
func shardProblems(shards []*api.ShardSummary, zones Zones) (found []*api.Problem) {
	var down, shortOfReplicas, shortOfZones int
	for _, shard := range shards {
		if shard.Moving {
			if !shard.Serving && len(shard.InSync) > 0 && len(shard.InSync) < shardmap.Copies {
				shortOfReplicas++
			}
			continue
		}
		if !shard.Serving {
			down++
			continue
		}
		ofReplicas, ofZones := zones.Shortage(shard.InSync)
		if ofReplicas {
			shortOfReplicas++
		}
		if ofZones {
			shortOfZones++
		}
	}
	note := func(kind api.ProblemKind, count int, what string) {
		if count > 0 {
			found = append(found, kind.Newf("%d of %d shards %s", count, len(shards), what))
		}
	}
	note(api.ProblemShardsDown, down, "have no writer that answers and can commit")
	note(api.ProblemShortOfReplicas, shortOfReplicas, "have fewer than 3 replicas that are taking records, so one more failure could stop them: if that lasts, mend or add a node")
	note(api.ProblemShortOfZones, shortOfZones, "have their replicas in too few zones, so the loss of one zone could stop them: "+mendZones)
	return found
}

// MapProblems returns those that one node's map shows by itself.
func MapProblems(view *api.NodeStatus) []*api.Problem {
	shards, found := view.Shards, api.ProblemSettings.Each(spellingProblems(view)...)
	var shortOfHomes int
	for _, shard := range shards {
		if len(shard.Homes) < shardmap.Copies {
			shortOfHomes++
		}
	}
	if shortOfHomes > 0 {
		found = append(found, api.ProblemShortOfHomes.Newf("%d of %d shards have their history on fewer than 3 nodes: bring back or add a node before you wipe or remove another", shortOfHomes, len(shards)))
	}
	return found
}

// unawareHomes finds the nodes with an old map. Such a node reports no backlog for a shard
// that it has been given since, or for an epoch that it still takes for open.
func unawareHomes(s client.Status) (found []*api.Problem) {
	shards, starts := Newest(s).Shards, latestStarts(s)
	for _, n := range s.Nodes {
		if slices.ContainsFunc(shards, func(shard *api.ShardStatus) bool { return isUnawareHome(n, shard, starts[shard.Shard]) }) {
			found = append(found, api.ProblemMapBehind.New(n.Address+" has yet to hear of the newest map, and may lack history: don't wipe or remove another node until it has"))
		}
	}
	return found
}

// latestStarts returns where each shard's newest epoch begins. After a handover, a node
// may know of a later epoch than another whose map has the same version.
func latestStarts(s client.Status) map[uint32]uint64 {
	starts, newest := map[uint32]uint64{}, Newest(s)
	for _, n := range s.Nodes {
		if sharesHistory(n, newest) {
			for _, shard := range n.Shards {
				starts[shard.Shard] = max(starts[shard.Shard], OpenSegment(shard).GetStart())
			}
		}
	}
	return starts
}

// isUnawareHome reports whether a node is a home of a shard, and doesn't know all that it should hold.
// One that has no map says so itself.
func isUnawareHome(n *api.NodeStatus, shard *api.ShardStatus, latestStart uint64) bool {
	if !slices.Contains(shard.Homes, n.Address) || int(shard.Shard) >= len(n.Shards) {
		return false
	}
	said := n.Shards[shard.Shard]
	return !slices.Contains(said.Homes, n.Address) || OpenSegment(said).GetStart() < latestStart
}
