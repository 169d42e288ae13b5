package timing

import "time"

// Timing requests for an operator. See package latency. Nothing that a node decides depends on these.
const (
	// FirstBucket is the bound of a histogram's first bucket. Each next one is twice as high.
	FirstBucket = 250 * time.Microsecond
	// SlowRequest is the least that a request takes to be logged.
	SlowRequest = 50 * time.Millisecond
	// SlowLogGap is the least time between two lines about one kind of request.
	SlowLogGap = 10 * time.Second
	// SlowLogPrecision is that of the times in such a line.
	SlowLogPrecision = 100 * time.Microsecond
	// LongestTrace is when a request is no longer followed. Some get no answer, such as a watch that is cancelled first.
	LongestTrace = time.Minute
)
