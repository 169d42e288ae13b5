package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// Problems says what the node is waiting for that may need an operator.
func (a *Admin) Problems() []*api.Problem {
	problems := api.ProblemNotReady.Each(a.store.Problem())
	if problems == nil {
		problems = api.ProblemSplit.Each(a.store.OtherHistory())
	}
	problems = append(problems, api.ProblemSplit.Each(a.store.Rival())...)
	problems = append(problems, api.ProblemNotReady.Each(a.auth.Problem())...)
	if a.log != nil {
		problems = slices.Concat(problems, a.log.Problems(), api.ProblemLaneDead.Each(a.detector.Problems()...), api.ProblemClockSkew.Each(a.clock.Problem(), a.leapProblem()))
	}
	return problems
}

// Status describes the node, and the cluster as it sees it.
func (a *Admin) Status() *api.NodeStatus {
	usage := a.host.Disk.Usage()
	status := &api.NodeStatus{
		Address: a.host.From.Addr, DiskBytes: usage.Bytes, PackedBytes: usage.Packed, Ready: a.store.Problem() == "",
		Sessions: uint64(a.sessions.Len()), Subscriptions: uint64(a.watches.Len()),
		DiskFull: usage.Full, Counters: map[string]uint64{},
		Cluster: a.host.From.Cluster, Join: a.join, Boot: uint64(a.host.From.Boot), DiskDamaged: a.host.DiskDamaged(),
	}
	a.shards.DescribeWork(status)
	status.Report(a.Problems()...)
	status.NewestClusterVersion = uint32(a.newestVersion)
	maps.Copy(status.Counters, a.counters)
	a.clock.Describe(status)
	m := a.host.Map
	if m == nil {
		if status.MovedFrom = a.store.MovedFrom(); status.MovedFrom != "" {
			status.SavedMapVersion = a.store.SavedMap()
		}
		return status
	}
	status.VouchableWait = slices.Concat(a.store.VouchableWait(), a.log.VouchableWait())
	if a.log.Rejoining() || a.awaitsVote() {
		status.Ready = false
		if len(status.Problems) == 0 { // Any other problem says better why the node isn't ready.
			status.Report(api.ProblemNotReady.New("restarted, and still rejoining its shards or the voters: don't stop another node yet"))
		}
	}
	status.Report(api.ProblemSettings.Each(a.ignoredFlags()...)...)
	if zone, moves := a.store.NextZone(); moves {
		status.Report(api.ProblemSettings.Newf("the map has yet to move this node to zone %q", zone))
	}
	checks := a.host.Disk.Checks()
	status.Report(api.ProblemDiskUnchecked.Each(checks.Problems()...)...)
	status.Incomplete = a.incomplete(checks)
	status.OldestCheckMs, status.ScrubPeriodMs = uint64(checks.Oldest.Milliseconds()), uint64(checks.Period.Milliseconds())
	if a.worldsProblems != nil {
		status.Report(a.worldsProblems()...)
	}
	if a.log.HasUnusableCheckpoint() || slices.Contains(status.Problems, Stopping) {
		status.Ready = false
	}
	if usage.Full {
		status.Report(api.ProblemDiskFull.New("the disk is nearly full, so its shards move to other nodes, or refuse events if too few have room: free some space, or add a node"))
	}
	a.shards.DescribeMargin(status, usage)
	if usage.Low && len(usage.SetAside) > 0 {
		status.Report(api.ProblemDiskLow.New("the disk is short of room, and has data from before it lost its identity: move or delete " +
			strings.Join(usage.SetAside, ", ") + " in its data directory, unless that may be a last copy"))
	}
	view := a.detector.View()
	if view.Member(view.Self).Said.Stuck {
		status.Report(api.ProblemNodeFault.New("the disk is taking over a second to sync, or several to read, so work is moving to other nodes"))
	}
	a.shards.DescribeExpiry(status)
	if status.DiskDamaged && len(status.Problems) == 0 {
		status.Report(api.ProblemDiskDamaged.New("the disk has lost data, and the other nodes have yet to make up for all of it"))
	}
	status.Report(api.ProblemMemberChange.Each(a.store.UnfinishedChanges()...)...)
	status.MapVersion, status.Leader = m.Version, m.Addr(a.store.Leader())
	a.log.History.DescribeRepair(status)
	if m.IsBeingRestored() {
		status.Report(api.ProblemRestoring.New(restoreProblem))
	}
	status.Trimming = a.log.History.Trimming()
	status.Archive = a.log.History.ArchiveStatus()
	status.Report(a.log.History.ArchiveProblems()...)
	status.Advice = append(status.Advice, a.log.History.ArchiveAdvice()...)
	if status.UnconfirmedRecovery = m.UnconfirmedRecovery(); status.UnconfirmedRecovery != 0 {
		status.Advice = append(status.Advice, unconfirmedAdvice)
	}
	a.shards.Describe(status)
	a.describeLeftOut(status)
	if advice := a.store.LeftBehind(); advice != "" {
		status.Advice = append(status.Advice, advice)
	}
	status.ClusterVersion = uint32(m.ClusterVersion())
	status.RetentionMs, status.Overloaded = uint64(m.Settings.Retention.Milliseconds()), view.Overloaded()
	for i := range view.Members {
		status.Members = append(status.Members, a.memberStatus(&view.Members[i]))
	}
	a.auth.DescribeExpiries(status)
	status.History, status.Losses, status.SavedMapVersion = m.History(), a.losses(), a.store.SavedMap()
	return status
}

// awaitsVote reports whether the cluster is so small that this node must vote, and it doesn't yet.
// Until then, stopping another node would stop the epoch store.
func (a *Admin) awaitsVote() bool {
	members := a.host.Map.Members
	return len(members) <= shardmap.Voters && slices.ContainsFunc(members, func(m shardmap.Member) bool {
		return m.ID == a.host.ID() && !m.Voter
	})
}

func (a *Admin) memberStatus(m *health.Member) *api.MemberStatus {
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
		status.ProbationMs = uint64(a.log.ProbationLeft(m).Milliseconds())
	}
	return status
}

// incomplete says why the disk may lack history that peers can give it, or returns "".
func (a *Admin) incomplete(checks disk.Checks) string {
	switch shards := a.log.History.IncompleteShards(); {
	case shards > 0:
		return fmt.Sprintf("it has yet to copy some of the history of %d shards", shards)
	case checks.Doubted > 0:
		return "it has yet to check its log for damage"
	case !a.store.CaughtUp():
		return "it has yet to hear of the newest map, which says what it should hold"
	}
	return ""
}

// leapProblem says why no shard can leap, or returns "".
func (a *Admin) leapProblem() string {
	if a.host.Map.MayLeapAt(a.host.UnixSeconds()) {
		return ""
	}
	return "the members' clocks show " + a.clock.Now().UTC().Format(time.DateOnly) + ", which would put offsets and fencing tokens beyond 2^53." +
		" A shard whose replicas have all restarted stays down until the clocks are set right"
}
