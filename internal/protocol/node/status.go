package node

import (
	"maps"
	"slices"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// problems says what the node is waiting for that may need an operator.
func (n *Node) problems() []*api.Problem {
	problems := api.ProblemNotReady.Each(n.store.Problem())
	if problems == nil {
		problems = api.ProblemSplit.Each(n.store.OtherHistory())
	}
	problems = append(problems, api.ProblemSplit.Each(n.store.Rival())...)
	problems = append(problems, api.ProblemNotReady.Each(n.auth.Problem())...)
	if n.log != nil {
		problems = slices.Concat(problems, n.log.Problems(), api.ProblemLaneDead.Each(n.detector.Problems()...), api.ProblemClockSkew.Each(n.clock.Problem(), n.leapProblem()))
	}
	return problems
}

// Status describes the node, and the cluster as it sees it.
func (n *Node) Status() *api.NodeStatus {
	usage := n.host.Disk.Usage()
	status := &api.NodeStatus{
		Address: n.config.Addr, DiskBytes: usage.Bytes, PackedBytes: usage.Packed, Ready: n.store.Problem() == "",
		Sessions: uint64(n.sessions.Len()), Subscriptions: uint64(n.watches.Len()),
		DiskFull: usage.Full, Counters: map[string]uint64{},
		Cluster: n.host.From.Cluster, Join: n.config.Join, Boot: uint64(n.host.From.Boot), DiskDamaged: n.host.DiskDamaged(),
	}
	n.shards.DescribeWork(status)
	status.Report(n.problems()...)
	status.NewestClusterVersion = uint32(n.config.Tuning.NewestVersion)
	maps.Copy(status.Counters, n.counters)
	n.clock.Describe(status)
	m := n.host.Map
	if m == nil {
		if status.MovedFrom = n.store.MovedFrom(); status.MovedFrom != "" {
			status.SavedMapVersion = n.store.SavedMap()
		}
		return status
	}
	status.VouchableWait = slices.Concat(n.store.VouchableWait(), n.log.VouchableWait())
	if n.log.Rejoining() || n.awaitsVote() {
		status.Ready = false
		if len(status.Problems) == 0 { // Any other problem says better why the node isn't ready.
			status.Report(api.ProblemNotReady.New("restarted, and still rejoining its shards or the voters: don't stop another node yet"))
		}
	}
	status.Report(api.ProblemSettings.Each(ignoredFlags(n.given, m)...)...)
	if zone, moves := n.store.NextZone(); moves {
		status.Report(api.ProblemSettings.Newf("the map has yet to move this node to zone %q", zone))
	}
	checks := n.host.Disk.Checks()
	status.Report(api.ProblemDiskUnchecked.Each(checks.Problems()...)...)
	status.Incomplete = n.incomplete(checks)
	status.OldestCheckMs, status.ScrubPeriodMs = uint64(checks.Oldest.Milliseconds()), uint64(checks.Period.Milliseconds())
	if n.worldsProblems != nil {
		status.Report(n.worldsProblems()...)
	}
	if n.log.HasUnusableCheckpoint() || slices.Contains(status.Problems, Stopping) {
		status.Ready = false
	}
	if usage.Full {
		status.Report(api.ProblemDiskFull.New("the disk is nearly full, so its shards move to other nodes, or refuse events if too few have room: free some space, or add a node"))
	}
	n.shards.DescribeMargin(status, usage)
	if usage.Low && len(usage.SetAside) > 0 {
		status.Report(api.ProblemDiskLow.New("the disk is short of room, and has data from before it lost its identity: move or delete " +
			strings.Join(usage.SetAside, ", ") + " in its data directory, unless that may be a last copy"))
	}
	view := n.detector.View()
	if view.Member(view.Self).Said.Stuck {
		status.Report(api.ProblemNodeFault.New("the disk is taking over a second to sync, or several to read, so work is moving to other nodes"))
	}
	n.shards.DescribeExpiry(status)
	if status.DiskDamaged && len(status.Problems) == 0 {
		status.Report(api.ProblemDiskDamaged.New("the disk has lost data, and the other nodes have yet to make up for all of it"))
	}
	status.MapVersion, status.Leader = m.Version, m.Addr(n.store.Leader())
	records, shards := n.log.History.RepairBacklog()
	status.RepairBacklog, status.RepairShards = records, uint32(shards)
	if m.IsBeingRestored() {
		status.Report(api.ProblemRestoring.New(restoreProblem))
	}
	status.Trimming = n.log.History.Trimming()
	status.Archive = n.log.History.ArchiveStatus()
	status.Report(n.log.History.ArchiveProblems()...)
	status.Advice = append(status.Advice, n.log.History.ArchiveAdvice()...)
	if status.UnconfirmedRecovery = m.UnconfirmedRecovery(); status.UnconfirmedRecovery != 0 {
		status.Advice = append(status.Advice, unconfirmedAdvice)
	}
	n.shards.Describe(status)
	n.describeLeftOut(status)
	if advice := n.store.LeftBehind(); advice != "" {
		status.Advice = append(status.Advice, advice)
	}
	status.ClusterVersion = uint32(m.ClusterVersion())
	status.RetentionMs, status.Overloaded = uint64(m.Settings.Retention.Milliseconds()), view.Overloaded()
	for i := range view.Members {
		status.Members = append(status.Members, n.memberStatus(&view.Members[i]))
	}
	n.auth.DescribeExpiries(status)
	status.History, status.Losses, status.SavedMapVersion = m.History(), n.losses(), n.store.SavedMap()
	return status
}

// awaitsVote reports whether the cluster is so small that this node must vote, and it doesn't yet.
// Until then, stopping another node would stop the epoch store.
func (n *Node) awaitsVote() bool {
	members := n.host.Map.Members
	return len(members) <= shardmap.Voters && slices.ContainsFunc(members, func(m shardmap.Member) bool {
		return m.ID == n.host.ID() && !m.Voter
	})
}

func (n *Node) memberStatus(m *health.Member) *api.MemberStatus {
	status := &api.MemberStatus{
		Address: m.Addr, Zone: m.Zone, Id: uint64(m.ID), Voter: m.Voter, State: m.State.String(), Reachable: m.Reachable,
		VotedUntil: m.VotedUntil,
	}
	if m.Fault != health.None {
		status.Fault, status.Relieved = m.Cause(), m.Relieved
		status.FaultMs = uint64(m.FaultFor.Milliseconds())
		if m.Fault == health.Silent && m.Boot != 0 {
			// The fault's own length starts again whenever this node loses its second witness.
			status.FaultMs = max(status.FaultMs, uint64(m.Silence.Milliseconds()))
		}
	} else if m.Usable {
		status.ProbationMs = uint64(n.log.ProbationLeft(m).Milliseconds())
	}
	return status
}

// Stopping is the problem by which a World says that the process has been told to stop. The node is then not ready.
const Stopping = "this node is stopping"
