package timing

import "time"

// AgeGrain is how much the ages of the records in a page of repair may differ, however new they are.
const AgeGrain = time.Second

// PurgePatience is how long a log that is over its limit waits to hear whether trimmed events will make room.
const PurgePatience = 10 * time.Second

// The budget for bulk flows. See flow/budget.go.
const (
	// BulkStep is how often the budget is renewed. A step that begins over BulkTolerance late shows a busy node, and lowers the rate.
	BulkStep      = time.Millisecond
	BulkTolerance = 2 * time.Millisecond
	// BulkBurst is the most time whose unused rate can be saved up.
	BulkBurst = 8 * BulkStep
	// The links are a limit once replication has waited BackgroundDelay longer than usual, throughout StandingQueue.
	// They count as one for FirstBulkCaution, and for up to LongestBulkCaution if that happens again at the same rate.
	BackgroundDelay    = 8 * time.Millisecond
	StandingQueue      = 60 * time.Millisecond
	FirstBulkCaution   = time.Second
	LongestBulkCaution = time.Minute
	// Meanwhile the flows may add two fifths to the usual delay: at least LeastBulkDelay, and at most
	// BackgroundDelay. A page then has BulkSpan of their rate.
	LeastBulkDelay = 300 * time.Microsecond
	BulkSpan       = 2 * time.Millisecond
	// The rate grows e-fold in BulkGrows until the links are a limit, and shrinks as much in BulkShrinks while a queue
	// stands. Otherwise it takes BulkDrift, if the delay is off by as much as the flows may add.
	// It grows that much faster again for each BulkSearch that it has been too low.
	BulkGrows   = 60 * time.Millisecond
	BulkShrinks = 200 * time.Millisecond
	BulkDrift   = 2 * time.Second
	BulkSearch  = 500 * time.Millisecond
	// FutileYielding is how long a delay must outlast a deep cut before it is taken to have another cause.
	FutileYielding = 500 * time.Millisecond
	// BulkMemory is the time over which the delay and the flows' bytes are measured, and UsualDelayMemory that for the usual delay.
	BulkMemory       = 100 * time.Millisecond
	UsualDelayMemory = time.Second
)
