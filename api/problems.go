package api

import "fmt"

// The severities of a Problem. A critical one stops work, or has lost data or may at any moment.
const (
	Warning  = "warning"
	Critical = "critical"
)

// A ProblemKind is one sort of Problem.
type ProblemKind struct {
	Name, Severity string
	// Alert is the rule of deploy/alerts.yaml that fires if such a problem lasts.
	Alert string
}

// ProblemKinds has every kind.
var ProblemKinds []ProblemKind

func problemKind(name, severity, alert string) ProblemKind {
	kind := ProblemKind{name, severity, alert}
	ProblemKinds = append(ProblemKinds, kind)
	return kind
}

// The kinds of problem. docs/monitoring.md describes each.
var (
	ProblemNoQuorum            = problemKind("no_quorum", Critical, "TidelineNoQuorum")
	ProblemShardsDown          = problemKind("shards_down", Critical, "TidelineShardsDown")
	ProblemRecordsLost         = problemKind("records_lost", Critical, "TidelineRecordsLost")
	ProblemDiskFull            = problemKind("disk_full", Critical, "TidelineDiskFull")
	ProblemAtMaxBytes          = problemKind("at_max_bytes", Critical, "TidelineRefusingAtLimit")
	ProblemSplit               = problemKind("split", Critical, "TidelineCriticalProblem")
	ProblemCheckpointUnusable  = problemKind("checkpoint_unusable", Critical, "TidelineCriticalProblem")
	ProblemArchiveDamaged      = problemKind("archive_damaged", Critical, "TidelineCriticalProblem")
	ProblemRecordsLeftOut      = problemKind("records_left_out", Warning, "TidelineProblem")
	ProblemRestoring           = problemKind("restoring", Warning, "TidelineProblem")
	ProblemWritesStopped       = problemKind("writes_stopped", Warning, "TidelineProblem")
	ProblemNodeAbsent          = problemKind("node_absent", Warning, "TidelineNodeDown")
	ProblemNotReady            = problemKind("not_ready", Warning, "TidelineNodeDown")
	ProblemNodeFault           = problemKind("node_fault", Warning, "TidelineNodeLimping")
	ProblemLinkBroken          = problemKind("link_broken", Warning, "TidelineLinkBroken")
	ProblemLaneDead            = problemKind("lane_dead", Warning, "TidelineProblem")
	ProblemOverloaded          = problemKind("overloaded", Warning, "TidelineOverloaded")
	ProblemShortOfVoters       = problemKind("short_of_voters", Warning, "TidelineShortOfVoters")
	ProblemShortOfReplicas     = problemKind("short_of_replicas", Warning, "TidelineShortOfReplicas")
	ProblemShortOfZones        = problemKind("short_of_zones", Warning, "TidelineShortOfZones")
	ProblemShortOfHomes        = problemKind("short_of_homes", Warning, "TidelineProblem")
	ProblemMemberChange        = problemKind("member_change", Warning, "TidelineProblem")
	ProblemRepairing           = problemKind("repairing", Warning, "TidelineRepairStuck")
	ProblemMapBehind           = problemKind("map_behind", Warning, "TidelineMapBehind")
	ProblemDiskLow             = problemKind("disk_low", Warning, "TidelineProblem")
	ProblemDiskDamaged         = problemKind("disk_damaged", Warning, "TidelineProblem")
	ProblemDiskUnchecked       = problemKind("disk_unchecked", Warning, "TidelineProblem")
	ProblemArchiveFailing      = problemKind("archive_failing", Warning, "TidelineProblem")
	ProblemExpiryHeld          = problemKind("expiry_held", Warning, "TidelineExpiryHeld")
	ProblemCertificateEnding   = problemKind("certificate_ending", Warning, "TidelineCertificateEnding")
	ProblemCertificateUnusable = problemKind("certificate_unusable", Warning, "TidelineProblem")
	ProblemClockSkew           = problemKind("clock_skew", Warning, "TidelineProblem")
	ProblemSettings            = problemKind("settings", Warning, "TidelineProblem")
)

// New returns a problem of this kind.
func (k ProblemKind) New(text string) *Problem {
	return &Problem{Kind: k.Name, Severity: k.Severity, Text: text}
}

// Newf is New with a format.
func (k ProblemKind) Newf(format string, args ...any) *Problem {
	return k.New(fmt.Sprintf(format, args...))
}

// Each returns a problem of this kind for each text that is not empty.
func (k ProblemKind) Each(texts ...string) (problems []*Problem) {
	for _, text := range texts {
		if text != "" {
			problems = append(problems, k.New(text))
		}
	}
	return problems
}

// Report adds problems to both of a status's lists.
func (s *NodeStatus) Report(problems ...*Problem) {
	for _, p := range problems {
		s.Problems, s.Findings = append(s.Problems, p.Text), append(s.Findings, p)
	}
}
