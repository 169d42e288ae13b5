package overview

import (
	"fmt"
	"slices"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// DrainRemaining says what must still happen before the node at addr can be
// switched off at no cost. It returns "" when nothing must.
//
// The map moves first and the data follows, so an empty place in the map is not
// enough: every other member must have seen that map, and copied what it asks for.
func DrainRemaining(s client.Status, addr string) string {
	var waits []string
	wait := func(format string, args ...any) { waits = append(waits, fmt.Sprintf(format, args...)) }

	var records, copies uint64
	for _, n := range summarizeNodes(s) {
		switch {
		case n.Address == addr:
			if n.Replicas > 0 || n.Homes > 0 {
				wait("in the open epoch of %d shards and a home of %d", n.Replicas, n.Homes)
			}
			if n.Voter {
				wait("still a voter")
			}
		case !n.Up && n.Homes > 0:
			wait("%s doesn't answer", n.Address)
		default:
			records += n.RepairBacklog
			copies += uint64(n.RepairShards)
		}
	}
	if copies > 0 {
		wait("%d copies of shards to complete", copies)
	}
	if records > 0 {
		wait("%d records to copy", records)
	}

	newest := Newest(s)
	if !newest.Ready {
		wait("no node can reach the epoch store")
	}
	if unaware := unawareOfDrain(s, addr); len(waits) == 0 && len(unaware) > 0 {
		wait("%s may still take it for a voter: start that, mend its network or its disk, or remove it if it is gone for good", strings.Join(unaware, " and "))
	}
	unrecorded := func(n *api.NodeStatus) bool {
		lostVoteSince := func(m *api.MemberStatus) bool { return m.VotedUntil > n.SavedMapVersion }
		return n.Address == addr && member(newest, addr).GetVotedUntil() != 0 && slices.ContainsFunc(newest.Members, lostVoteSince)
	}
	if len(waits) == 0 && slices.ContainsFunc(s.Nodes, unrecorded) {
		wait("the map has yet to record that it knows who votes")
	}
	behind := func(n *api.NodeStatus) bool {
		return n.Address != addr && n.MapVersion < newest.MapVersion && IsMember(newest, n.Address)
	}
	if len(waits) == 0 && (slices.ContainsFunc(s.Nodes, behind) || len(unawareHomes(s)) > 0) {
		wait("the new map has yet to reach every node")
	}
	return strings.Join(waits, "; ")
}

// unawareOfDrain returns the members that have voted, and whose disks may lack the map in which
// the node at addr lost its vote. See epochstore/removal.go for what they could do.
func unawareOfDrain(s client.Status, addr string) (addrs []string) {
	newest := Newest(s)
	needed := member(newest, addr).GetVotedUntil()
	for _, m := range newest.Members {
		aware := func(n *api.NodeStatus) bool { return n.Address == m.Address && n.SavedMapVersion >= needed }
		if needed != 0 && m.Address != addr && (m.Voter || m.VotedUntil != 0) && !slices.ContainsFunc(s.Nodes, aware) {
			addrs = append(addrs, m.Address)
		}
	}
	return addrs
}

// DrainCalledOff reports whether the cluster has taken the member at addr back into service.
func DrainCalledOff(s client.Status, addr string) bool {
	newest := Newest(s)
	m := member(newest, addr)
	return newest.Ready && m != nil && m.State != "draining"
}

// IsMember reports whether a node's map has a member at addr.
func IsMember(view *api.NodeStatus, addr string) bool { return member(view, addr) != nil }

func member(view *api.NodeStatus, addr string) *api.MemberStatus {
	if i := slices.IndexFunc(view.Members, func(m *api.MemberStatus) bool { return m.Address == addr }); i >= 0 {
		return view.Members[i]
	}
	return nil
}
