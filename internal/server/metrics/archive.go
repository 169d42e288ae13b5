package metrics

import "github.com/harborline/tideline/api"

func (s scrape) archive(a *api.ArchiveStatus) {
	s.gauge("archive_bytes", "The size of the cluster's archive, or 0 if this node has none.", float64(a.GetBytes()))
	s.gauge("archive_unarchived_records", "Committed records of this node's shards that are not in the archive yet.", float64(a.GetUnarchivedRecords()))
	s.gauge("archive_stalled_seconds", "The longest that one of those shards has had an upload due without the archive growing.", float64(a.GetStalledMs())/1000)
	s.gauge("archive_held", "1 while older objects stay in the archive for any copy of the cluster, until an operator claims it.", oneIf(a.GetHold() != 0))
	s.counter("archive_failed_jobs", "Uploads and other work on the archive that failed.", float64(a.GetFailedJobs()))
	s.counter("archive_failed_reads", "Reads that the archive failed, or didn't answer in time.", float64(a.GetFailedReads()))
}
