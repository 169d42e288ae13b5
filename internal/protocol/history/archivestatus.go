package history

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// ArchiveStatus describes the cluster's archive, and this node's part in it. It is nil on a node that has none.
func (h *History) ArchiveStatus() *api.ArchiveStatus {
	if h.Archive == nil {
		return nil
	}
	status := &api.ArchiveStatus{
		LocalMs: uint64(h.Map.LocalRetention().Milliseconds()), FailedJobs: h.archiver.failedJobs, FailedReads: h.archiver.failedReads,
	}
	if status.Hold = h.Map.Eras.Hold(); h.keepsEra() {
		status.Era = uint64(h.Map.Eras.Present())
	}
	if others := h.otherHistories(); status.Hold == 0 && len(others) > 0 {
		status.Hold = uint64(others[0])
	}
	status.Finish, status.WritesStopped = h.Map.Finish.ID, h.Map.Finish.RefusesWrites()
	status.Finished = status.WritesStopped && h.Map.Unmarked() == 0
	var lag time.Duration
	for _, s := range h.shards {
		for _, v := range s.Info().Archive.Volumes {
			status.Bytes, status.Packs = status.Bytes+uint64(v.Bytes+v.Index.Size), status.Packs+uint64(v.Packs)
		}
		if backlog := s.unarchived(); s.IsHome() && backlog.From < backlog.To {
			status.UnarchivedRecords += s.Void(backlog).Gaps(backlog).Count()
			if since := s.archiver.dueSince; since != 0 {
				lag = max(lag, h.Now()-since)
			}
		}
	}
	status.StalledMs = uint64(lag.Milliseconds())
	return status
}

// ArchiveProblems says what an operator should know about the archive.
func (h *History) ArchiveProblems() []*api.Problem {
	problems := append(api.ProblemSettings.Each(h.archiveFlagsProblem()), api.ProblemWritesStopped.Each(h.finishProblem())...)
	if h.Archive == nil {
		return problems
	}
	var failing, damaged, uncollected, unscrubbed []error
	rejected, now := 0, h.Now()
	for _, s := range h.shards {
		a := &s.archiver
		if a.failure != nil && a.retryAt-a.failingSince > timing.ArchiveRetry { // It has failed twice.
			failing = append(failing, a.failure)
		}
		if a.uncollected != nil {
			uncollected = append(uncollected, a.uncollected)
		}
		if a.scrub.failure != nil && s.scrubsArchive() {
			unscrubbed = append(unscrubbed, a.scrub.failure)
		}
		if a.damage != nil && a.unmendable {
			damaged = append(damaged, a.damage)
		}
		if backlog := s.unarchived(); s.Info().Archive.Failing > 1 && backlog.From < backlog.To {
			rejected++
		}
	}
	if len(failing) > 0 {
		problems = append(problems, api.ProblemArchiveFailing.Newf("the archive is failing for %d shards, so their records stay on the disks: %v", len(failing), failing[0]))
	} else if stalled := time.Duration(h.ArchiveStatus().StalledMs) * time.Millisecond; stalled > (shardmap.Copies+1)*timing.ArchivePatience {
		problems = append(problems, api.ProblemArchiveFailing.Newf("an upload to the archive has been due for %.0f s, so its records stay on the disks: the bucket may be slow", stalled.Seconds()))
	} else if len(uncollected) > 0 {
		problems = append(problems, api.ProblemArchiveFailing.Newf("what has expired could not be deleted from the archive of %d shards: %v", len(uncollected), uncollected[0]))
	} else if len(unscrubbed) > 0 {
		problems = append(problems, api.ProblemArchiveFailing.Newf("the archive of %d shards could not be checked for damage: %v", len(unscrubbed), unscrubbed[0]))
	}
	problems = append(problems, api.ProblemArchiveFailing.Each(h.wholeCheckProblem())...)
	if rejected > 0 {
		problems = append(problems, api.ProblemArchiveFailing.Newf("what one node uploads to the archive, another can't read back, so the records of %d shards stay on the disks:"+
			" --archive must lead every node to the same bucket or shared directory", rejected))
	}
	if len(damaged) > 0 {
		problems = append(problems, api.ProblemArchiveDamaged.Newf("the archive of %d shards is damaged: put the objects back from a copy of the bucket: %v", len(damaged), damaged[0]))
	}
	if h.archiver.readFailure != nil && now-h.archiver.readFailedAt < timing.LongestArchiveRetry {
		problems = append(problems, api.ProblemArchiveFailing.Newf("a read has failed: %v", h.archiver.readFailure))
	}
	return problems
}

// ArchiveAdvice names a hold. As a problem, it would keep every rolling restart after a power cut waiting for an operator.
func (h *History) ArchiveAdvice() []string {
	if h.Archive == nil || !h.Map.Eras.Held {
		var advice []string
		for _, era := range h.otherHistories() {
			advice = append(advice, fmt.Sprintf("the archive has objects of another history of this cluster, which may be the last copy of its events."+
				" While they are there, older events stay in the bucket when they expire or are removed: see `tideline archive discard %016x --help`", era))
		}
		return advice
	}
	cause := "the whole cluster has restarted or been recovered, and may be a copy"
	if slices.ContainsFunc(h.Map.Eras.Copies, func(e shardmap.Era) bool { return !e.Claimed }) {
		cause = "another copy of this cluster has written to it"
	}
	return []string{"the archive is held, because " + cause + ". Older events stay in the bucket when they expire or are removed:" +
		" if this is the real cluster, and no copy needs them, run `tideline archive claim`"}
}

// otherHistories returns the eras of those whose objects hold the archive of a shard that this node tends.
func (h *History) otherHistories() (eras []shardmap.EraID) {
	for _, s := range h.shards {
		if len(s.archiver.others) > 0 && s.purgesArchive() {
			eras = append(eras, s.archiver.others...)
		}
	}
	slices.Sort(eras)
	return slices.Compact(eras)
}

func (h *History) archiveFlagsProblem() string {
	anyMember := func(has func(shardmap.ArchiveFlags) bool) bool {
		return slices.ContainsFunc(h.Map.Members, func(n shardmap.Member) bool { return n.ID != h.ID() && has(n.Archive) })
	}
	switch {
	case h.Archive == nil && slices.ContainsFunc(h.shards, func(s *Shard) bool { return s.hasEvictedFrom(0) }):
		return "some records are only in the archive, which this node can't read: restart it with --archive"
	case h.Archive == nil && anyMember(func(f shardmap.ArchiveFlags) bool { return f.On }):
		return "other nodes have --archive, and this one doesn't: give it to all, or to none"
	case h.Local == 0 && anyMember(func(f shardmap.ArchiveFlags) bool { return f.Local > 0 }):
		return "other nodes have --local, and this one doesn't, so no disk gives up what is archived: give it to all, or to none"
	}
	return ""
}
