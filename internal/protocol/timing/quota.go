package timing

import "time"

// The durations of namespaces' limits. See package quota.
const (
	// A writer reports every UseReportGap, and gives up on an answer after UseReportTimeout.
	UseReportGap     = 2 * Sweep
	UseReportTimeout = time.Second
	// ShareLease is how long a writer keeps a share of a rate, from the report that it was given for.
	ShareLease = 2 * UseReportTimeout
	// TrimPatience is the longest that deletions wait for a quota's trim to take effect once it is counted.
	// It allows for telling the writers, a checkpoint, and the report of that.
	TrimPatience = 2*UseReportTimeout + LongestMarkGap
	// QuotaWait is the longest that appends wait for a namespace's use, after it got a quota.
	QuotaWait = time.Second
	// PartialUsePatience is how long appends that may fit a quota are put off, not refused, for want of a total with every shard.
	PartialUsePatience = 10 * time.Second
	// The busiest streams are those of the last one or two HotStreamsWindow.
	HotStreamsWindow = 5 * time.Second
	// GroupLagAge is how old a large group's lag in a status may be.
	GroupLagAge = 2 * time.Second
	// TokenExpiryNotice is how long before a token expires the status says so.
	TokenExpiryNotice = 7 * 24 * time.Hour
)
