// Package timing holds the protocol's durations, so that they can be read side by
// side. timing_test.go checks the relations between them, and clientcore/timing_test.go
// those with the client's. A wrong one costs time or a lease, and never a record. Only
// RebuildDelay and RevocationWait are part of an argument for safety, and all nodes must agree on them.
package timing

import "time"

// Forever is what a longer timeout from a flag or a caller counts as. Deadlines are sums,
// and near the longest time.Duration they would wrap round into the past.
const Forever = 100 * 365 * 24 * time.Hour

// A node's own rhythm.
const (
	// Tick is how often a node runs its timers.
	Tick = 10 * time.Millisecond
	// NewsTick is how soon it runs them after news from the failure detector.
	NewsTick = time.Millisecond
	// Sweep is how often it runs the slow timers of each shard.
	Sweep = 100 * time.Millisecond
	// LongestTick is the most that one tick counts for when judging other nodes. A
	// node that was paused did not hear them, through no fault of theirs.
	LongestTick = 30 * time.Millisecond
)

// Keyed writes that may have waited out a freeze. See node/thaw.go.
const (
	// LongFreeze is less than the time by which keys outlast the two minutes that callers are promised.
	LongFreeze = 20 * time.Second
	// ThawFor is how long a node must run before it is taken to have read what was waiting. It is less
	// than Grace, since a repeated registration that renews a lease may be queued behind any keyed write.
	ThawFor = 2 * time.Second
)

// Judging a node. See package health.
const (
	// Suspicion is the default for the shortest silence after which a node is suspected.
	// Heartbeats, the longer timeouts and the margin for slowness are fractions or multiples of it.
	Suspicion = 60 * time.Millisecond
	// JitterMemory is how long a delay takes to fade to about a third.
	JitterMemory = 10 * time.Second
	// GapMemory is the same for a gap in a partner's stream of envelopes.
	GapMemory = time.Minute
	// StallMemory is the same for a stall that was long enough to raise a false alarm.
	StallMemory = 20 * time.Minute
	// SharedStallMemory is how long one node's stall makes a cluster with no room patient with all its nodes.
	SharedStallMemory = 20 * time.Second
	// TypicalMemory is like JitterMemory, for the mean delay of a node's work.
	TypicalMemory = time.Second
	// StreamFor is how long after its last append a node keeps up that stream. See detector/streams.go.
	StreamFor = time.Second
	// KeepaliveGap is the longest gap that it leaves in the stream. Keepalives go on for KeepaliveFor after its last heartbeat.
	KeepaliveGap = 8 * time.Millisecond
	KeepaliveFor = 300 * time.Millisecond
	// BriskKeepaliveGap is for a node whose records alone leave few gaps as long, so that it costs few keepalives.
	BriskKeepaliveGap = 3 * time.Millisecond
	// UsualTurnGap is how far apart the turns of a node are that gets such streams and is on time.
	UsualTurnGap = time.Millisecond
	// FullKeepaliveGap is for a node whose turns take nearly all of its time, where each further message lengthens its queues.
	FullKeepaliveGap = Suspicion / 2
	// GapMargin is how much longer than any recent gap one must be to raise an alarm.
	GapMargin = 12 * time.Millisecond
	// LearnGaps is how much of such streams a node must have watched before it judges by their gaps.
	LearnGaps = 5 * time.Second
	// Rush is how long after a change in some member's health it doesn't judge by them.
	Rush = time.Second
	// SlowAfter is how long a node's work must be late before the node counts as slow.
	SlowAfter = 300 * time.Millisecond
	// SilentLane is how far beyond the timeout a node that is heard may send no heartbeat. It
	// outlasts two of TCP's retransmission timeouts, and the new connection that follows them.
	SilentLane = 900 * time.Millisecond
	// LaneTest is how often a node sends its partners something on each lane that carries records.
	// One that brings nothing for SilentLane beyond the timeout is dead.
	LaneTest = 200 * time.Millisecond
	// StuckAfter is how long one sync may take before a node says that its disk is stuck.
	StuckAfter = time.Second
	// ReadStuckAfter is the same for a read. No append waits for one, and a cold one can be slow.
	ReadStuckAfter = 3 * StuckAfter
	// SlowDiskMargin is how much longer than the others' a node's syncs may always take.
	SlowDiskMargin = 10 * time.Millisecond
	// UselessSync is the mean time of a slow disk's syncs above which it counts as stuck. If
	// another replica died, commits would wait for that disk for longer than a failover takes.
	UselessSync = 200 * time.Millisecond
	// BusyWait is the mean wait for a turn above which a node has no CPU to spare.
	BusyWait = 4 * time.Millisecond
	// CongestedWait is the mean wait of replication in queues above which its link has no room to
	// spare. It is taken to have none for CongestionMemory after that.
	CongestedWait    = 5 * time.Millisecond
	CongestionMemory = 15 * time.Second
	// OverloadWait is the mean wait for a turn and a sync above which it is overloaded.
	OverloadWait = 30 * time.Millisecond
)

// Moving a shard back. See placement/backoff.go.
const (
	// Probation is how long a node must be well before a shard that had to leave it moves back. It doubles,
	// up to LongestProbation, each time that the shard has to leave again.
	Probation        = 4 * time.Second
	LongestProbation = 256 * Probation
	// ShortestProbation is what is left of it for a node that the cluster can't do without.
	ShortestProbation = 500 * time.Millisecond
)

// Changing an epoch. See package placement.
const (
	// Stagger separates the replicas that could take over, so that they seldom compete.
	Stagger = 150 * time.Millisecond
	// SealAloneAfter is how long a follower waits before a seal that can't end the epoch, since both other replicas
	// are silent. If the writer has only stalled, it then goes on in its epoch.
	SealAloneAfter = 400 * time.Millisecond
	// FinishAfter is how long a sealed writer leaves the change to whoever sealed it, and
	// FinishForWriterAfter how long a sealed follower does while the writer is well.
	FinishAfter          = 300 * time.Millisecond
	FinishForWriterAfter = 2 * time.Second
	// DeadAfter is how long a node may be silent before it loses its vote and its places as a follower. Until
	// then, a second failure stops shards. It outlasts most stalls, and the failover that the silence sets off.
	DeadAfter = 650 * time.Millisecond
	// ReplaceAfter is how long a follower that others still hear may take no records before another
	// takes its place, if commits go on without it. Most broken links are mended sooner.
	ReplaceAfter = 1500 * time.Millisecond
	// ReplaceSlowAfter is how long two replicas of a shard may be slow before one is replaced.
	ReplaceSlowAfter = 3 * time.Second
	// LatestReplacement is ReplaceAfter in a cluster that has no room for more work. A dead follower's place stays empty there for as long.
	LatestReplacement = 20 * time.Second
	// ReseatGap is the least time between two epochs that begin because a follower was left behind.
	ReseatGap = 20 * time.Second
	// HandoverAfter lets clients hear of a follower, and connect to it, before it becomes the writer.
	HandoverAfter = 2500 * time.Millisecond
	// LongestDrain is how long a writer that is handing over waits for its last commit, before it seals the epoch instead.
	LongestDrain = 200 * time.Millisecond
	// NextHomeAfter separates the homes that could open an epoch for a shard with no replicas.
	NextHomeAfter = time.Second
	// MovesTake is about how long a node takes to make a change that no append waits
	// for in all of its shards. All at once, the changes would delay each other.
	MovesTake = 1600 * time.Millisecond
)

// Recovering a shard: sealing its epoch, copying the tail, and proposing the close.
const (
	// RecoveryRetry is how soon a recovery first repeats its present step, whose messages may be lost. See Repeat.
	RecoveryRetry = 40 * time.Millisecond
	// CopyTimeout is how long a recovery waits for copies before it starts again, in
	// case the only node with the tail that it chose has died.
	CopyTimeout = 2 * time.Second
	// GatherCloses is how long a close may wait for those of other recoveries, to share one proposal.
	GatherCloses = 20 * time.Millisecond
)

// Telling clients of a new epoch. See session/push.go.
const (
	// GatherRoutes is how long a push of routes waits for the rest of a failed writer's shards to move.
	GatherRoutes = 20 * time.Millisecond
	// RoutePushStep is the time between the steps of a push, each of which tells a few dozen clients.
	RoutePushStep = time.Millisecond
	// OthersPushAfter is how long a client's second informant waits before it pushes the same routes.
	OthersPushAfter = 100 * time.Millisecond
	// FirstMarksAfter is how long after a takeover its standbys begin to get progress marks. See session/standby.go.
	FirstMarksAfter = 60 * time.Millisecond
	// HedgeStay is how long a hedge is kept though its writer is heard. A client hedges a write only once, so one that
	// was merely late when the writer failed would otherwise have to wait for the new route.
	HedgeStay = 30 * time.Millisecond
	// LongestParking is how long a request waits for its shard's new epoch before the client is told to retry.
	LongestParking = 500 * time.Millisecond
	// CutLifetime is how long a writer keeps the state that it has captured for a backup, while that reads none of it.
	CutLifetime = 5 * time.Minute
)

// Placing writers by load.
const (
	// LoadReport is how often a writer tells the epoch store's leader what its shards served.
	LoadReport = time.Second
	// The leader judges loads over a window, which doubles after each that led to a move.
	ShortestLoadWindow = 10 * time.Second
	LongestLoadWindow  = 64 * ShortestLoadWindow
)

// ApplyDelay is how long a follower that nobody reads from gathers committed records before it applies them.
const ApplyDelay = Tick

// Confirming that an epoch is open, for renewals and reads. See shardlog/readindex.go.
const (
	// ReadIndexGap is the least time between a node's probes, so that renewals which come close together share one.
	ReadIndexGap = 2 * time.Millisecond
	// ProbeRides is the longest that a follower may take over the records in flight, if probes are to go with them.
	ProbeRides = 25 * time.Millisecond
	// FollowerReadIndexGap is how often a follower that nobody reads from probes its writer.
	FollowerReadIndexGap = 10 * Sweep
	// ReadIndexTimeout is how long a renewal or a read waits for a confirmation.
	ReadIndexTimeout = time.Second
)

// Leases. See registry/doubt.go.
const (
	// LongestGap is the longest that a healthy writer goes without a sweep, or without
	// a confirmation from a follower. A doubt that is no longer than this, such as the
	// moment that a planned handover takes, earns no grace and is not reported.
	LongestGap = 300 * time.Millisecond
	// LongestLag is how far a healthy node may be behind on reading its clients.
	LongestLag = 500 * time.Millisecond
	// Grace is the time that a lease has left, at least, when a doubt ends.
	Grace = 3 * time.Second
	// A TTL is lengthened by ShortTTLExtra, but not beyond ShortTTL. A writer can't see
	// that one holder's path to it has failed, so that holder must find another in time.
	ShortTTLExtra = 700 * time.Millisecond
	ShortTTL      = 2500 * time.Millisecond
	// LateAfter is how long a lease may outlive its term before answers warn of it.
	LateAfter = time.Second
	// GoneAfter is how long after its TTL a silent lease is promised to be gone, or warned of.
	GoneAfter = 2 * time.Second
	// LongestTimersGap is the most time between two sendings of a handover's timers. A node that
	// is stopping waits no longer than HandoverWait for them to be taken.
	LongestTimersGap = time.Second
	HandoverWait     = 2 * time.Second
	// NoteGap is the time between a writer's notes of its silent leases. A crash forgets as much of their silence.
	NoteGap = time.Second
	// SilenceMemory is the least time over which a writer learns how many clients usually fall silent.
	SilenceMemory = 10 * time.Second
	// CrowdMemory is how long another node's word counts, that many clients are silent. Each sweep repeats it.
	CrowdMemory = 5 * Sweep
	// RollCallWait is how long a member may leave a roll call unanswered before it is out of reach.
	// The shortest lease must outlast half of its TTL, this, and a sweep or two.
	RollCallWait = 500 * time.Millisecond
)

// QuietProducer is how long the unsettled writes of a producer that has stopped writing count
// against the others. See dedup/unsettled.go.
const QuietProducer = 10 * time.Second

// Watches and reads. See package watch.
const (
	// A busy subscription's batches are as far apart as a commit takes, within these limits.
	ShortestBatchGap = 3 * time.Millisecond
	LongestBatchGap  = 20 * time.Millisecond
	// CatchUpStep is how soon work goes on that was too much for one turn, or found a connection backlogged.
	CatchUpStep = time.Millisecond
	// KeepInMemory is the least time that a committed record stays in memory, to be
	// resent to a follower or read by a watcher that resumes.
	KeepInMemory = 4 * Sweep
	// KeepForFollower is how much longer a writer keeps it for a follower that lacks it.
	KeepForFollower = 3 * time.Second
	// CongestionCheck is how often a node looks whether a congested connection has room for its waiting reads.
	CongestionCheck = 2 * time.Millisecond
)

// Forwarding clients' requests. See package forward.
const (
	// ChannelKeepalive is the longest that an end of a channel sends nothing. It bounds how long
	// a lost batch goes unnoticed, and what forwarding adds to a watch's stated staleness.
	ChannelKeepalive = 100 * time.Millisecond
	// ChannelDoubt is how long a channel may acknowledge nothing before its requests may go another way.
	// FailedWayMemory is how long other ways are then preferred.
	ChannelDoubt    = 3 * ChannelKeepalive
	FailedWayMemory = 5 * time.Second
	// TryStandIn is when a channel of renewals has another opened beside it. That must be
	// answered by ChannelDoubt, and is closed if it goes unused for ChannelKeepalive.
	TryStandIn = ChannelDoubt - ChannelKeepalive/2
	// ChannelSilence breaks a channel. A client that has a new route doesn't wait for that.
	ChannelSilence = time.Second
	// UnusedStream is how long a target keeps the session of a forwarder's client that asks for nothing.
	UnusedStream = 10 * time.Second
)

// Electing the epoch store's leader. See epochstore/campaign.go.
const (
	// CampaignStagger separates the voters' first campaigns, so that they seldom split the vote.
	CampaignStagger = 30 * time.Millisecond
	// CampaignRetry is the least time after which a voter stands again.
	CampaignRetry = 150 * time.Millisecond
	// GiveWayFor is how long a voter that is limping leaves an election to the others.
	GiveWayFor = 200 * time.Millisecond
	// The time that an election is given doubles with each term. It stops at BriskElection,
	// or at LongestElection while some voter's sync has taken longer than SlowSync.
	BriskElection   = 400 * time.Millisecond
	LongestElection = 10 * time.Second
	SlowSync        = 50 * time.Millisecond
)

// Running the epoch store.
const (
	// RaftTick is how often the leader advances Raft's clock, which sends its heartbeats.
	RaftTick = 50 * time.Millisecond
	// LeaderDutyGap is how often the leader looks whether the members or the map's age need a change.
	LeaderDutyGap = 100 * time.Millisecond
	// AskGap is how often a node that needs other nodes' standing asks for it.
	AskGap = 100 * time.Millisecond
	// OthersRecordAfter is how long a node leaves it to an epoch's replicas to have the handover that began it recorded.
	OthersRecordAfter = 2 * time.Second
	// MapGapPerShard is how long a node that has been sent a whole map waits, for each shard in it, before it asks for another.
	// That is over ten times what the map takes to encode and to decode.
	MapGapPerShard = 200 * time.Microsecond
	// PledgeLasts is how long a node keeps out of other orders after it was last asked to take part in one.
	// It outlasts RaftStatusMemory, for which its answer is believed.
	PledgeLasts = 2 * time.Second
	// DetourAfter is how long the store must be unavailable to a node before it tries a way of several
	// relays. It outlasts the gap between a far node's heartbeats, whose news may be that old.
	DetourAfter = 2 * time.Second
	// UnaskedMapGap is how often a node sends its map to a writer that has long been silent.
	UnaskedMapGap = 2 * time.Second
	// RivalMemory is how long a call from another cluster with the same founders is reported.
	RivalMemory = 10 * time.Second
	// LeftBehindMemory is how long a node says that it has told one of another history to stop.
	LeftBehindMemory = 24 * time.Hour
	// RaftStatusMemory is how long an answer stands for who is at an address, and how long
	// the store may be unavailable before a node asks every member why.
	RaftStatusMemory = time.Second
	// SaveCommitAfter is how long a commit index may wait for a later entry to carry it to the disk.
	SaveCommitAfter = time.Second
	// ReplaceVoterAfter is how long a voter may be limping before another takes its vote.
	ReplaceVoterAfter = 2 * time.Second
	// VoteMove is how long a restarted node's fence may wait for a vote that is being moved.
	VoteMove = 500 * time.Millisecond
	// ShortBoot is the longest from one start of a node to the next that may be part of a crash loop.
	ShortBoot = 3 * time.Second
	// AwayAfter is the default for how long a node may be silent before its history is copied elsewhere.
	AwayAfter = 5 * time.Minute
	// RebuildDelay is the least time from the loss of the epoch store's quorum to a
	// rebuild. So an epoch that was confirmed open less than this long before a
	// rebuilt map arrived was not closed by the lost voters.
	RebuildDelay = time.Second
)

// Stopping a node. See node/leave.go.
const (
	// LeaveLimit is how long a driver lets a node hand over its work before it stops the node anyway.
	LeaveLimit = 5 * time.Second
	// HelpLimit is how much of that may go to helping the cluster do without another node that is down.
	HelpLimit = 3500 * time.Millisecond
	// AdmissionWait is how long after asking to join a new node that is told to stop waits for its map.
	AdmissionWait = time.Second
	// FirstAttendance is how long any boot stays once it has its map, so that each other node's roll has had it present.
	FirstAttendance = 3 * Sweep
	// FarewellTimeout is how long a stopping voter waits for its disk, and for the keeper of its farewell.
	FarewellTimeout = time.Second
)

// The archive.
const (
	// ArchiveReadTimeout is when a reader is told that the bucket is not answering. It is well
	// within a client's usual timeout, so that the client's error can name the cause.
	ArchiveReadTimeout = 3 * time.Second
	// ArchivePatience is how much longer than the home before it each leaves a job undone.
	ArchivePatience = 10 * time.Second
	// A job that has failed is tried again after ArchiveRetry at first, and after LongestArchiveRetry at most.
	ArchiveRetry        = 500 * time.Millisecond
	LongestArchiveRetry = 10 * time.Second
	// These bound the time between two looks for a shard's garbage in the bucket.
	ShortestCollectionGap = 600 * time.Millisecond
	LongestCollectionGap  = 20 * time.Minute
	// LongestMarkerGap is the most time between two of a node's looks for its own marker in the bucket.
	LongestMarkerGap = time.Minute
)

// Copying history between nodes.
const (
	// FetchTimeout is how long a reachable peer that was asked for records or a checkpoint may send no
	// answers, nor any part of one. SuspectFetchTimeout is the same for a peer whose heartbeats are late.
	FetchTimeout        = time.Second
	SuspectFetchTimeout = 300 * time.Millisecond
	// KeepCheckpoint is how long a node keeps a checkpoint that it is sending, while no piece is asked for.
	KeepCheckpoint = 30 * time.Second
	// CheckpointPatience is how long its pieces may fail before another node is asked for one, unless appends wait.
	CheckpointPatience = 5 * time.Second
	// LongestScan is when a client's read is answered with how far it has got, or its
	// conditional append is told to retry. If the client is still there it asks again.
	LongestScan = 2 * time.Second
	// LongestYield is how long a stream's appends wait for a deletion that they keep overtaking, beyond its client's
	// round trip. For a near client, it ends before a gateway would call the shard silent.
	LongestYield = 400 * time.Millisecond
	// SlowestRepeat is the longest round trip that they wait for, which makes two seconds in all.
	SlowestRepeat = 2*time.Second - LongestYield
	// RepairPlanGap is how often a node looks for history that it should have and lacks.
	RepairPlanGap = 500 * time.Millisecond
	// RefillRest is how long a node waits before it tries again to copy records over a put-back disk's stubs.
	RefillRest = 2 * time.Second
	// RepairBurst is how much unused time repair may make up. Without it, the
	// coarseness of ticks would keep repair below its rate.
	RepairBurst = 20 * time.Millisecond
	// RepairSpan is how much of their rate its pages may have in flight.
	RepairSpan = 125 * time.Millisecond
	// RepairQueue is how long its answers may queue at one peer, beyond twice the quickest answer's time.
	RepairQueue = 40 * time.Millisecond
	// RepairMemory is the time over which the status measures it.
	RepairMemory = 5 * time.Second
)

// Retention. See shardmap/retention.go.
const (
	// Retention is the default for how long a new cluster keeps events.
	Retention = 24 * time.Hour
	// Unless it is set, the scrub's period is half of the retention, within these limits.
	ShortestScrubPeriod = 6 * time.Hour
	LongestScrubPeriod  = 7 * 24 * time.Hour
	// CursorSlack is kept beyond the retention, because the cursor of a watcher
	// that is current is only as new as its last progress mark.
	CursorSlack = 5 * time.Second
	// The map's age grows in steps of a fraction of the retention, within these limits.
	ShortestAgeStep = 250 * time.Millisecond
	LongestAgeStep  = 30 * time.Second
	// LongestUnmarked is the longest that a shard's new records go without a mark.
	LongestUnmarked = time.Hour
	// PinLifetime is how long a backup's hold on retention outlasts its last renewal.
	PinLifetime = 30 * time.Second
	// A hold keeps events longer by at most a quarter of the retention, or by LeastHoldLimit if that is more.
	LeastHoldLimit = 10 * time.Minute
	// GiveWay is how long packing stands still for a failover, so that the appends which it has held up can drain.
	GiveWay = 300 * time.Millisecond
	// LongestMarkGap is the most time between a node's looks at whether horizons can move.
	// It keeps a node that is over its limit on retained bytes from waiting long.
	LongestMarkGap = time.Second
	// A node that is no home may drop its copy for ReleaseLifetime after the homes said that they
	// have the records. It asks again after ReleaseRenewal, which leaves time for a lost answer.
	ReleaseRenewal  = 2 * LongestMarkGap
	ReleaseLifetime = ReleaseRenewal + 3*LongestMarkGap
	// CheckpointAfter is how long a shard's changes may go without a checkpoint. A restart
	// then need not search the log for the scattered records of a quiet shard.
	CheckpointAfter = 30 * time.Second
)

// Telling the operator.
const (
	// ProblemLogGap is how often the log repeats what a node is waiting for.
	ProblemLogGap = 5 * time.Second
	// ExcessLogGap is the same for a node that is over its limit on retained bytes.
	// One that lives at its limit goes over it every few seconds.
	ExcessLogGap = time.Minute
	// ReportWaitAfter is how long a shard is down for want of a replica's reply before the status says so.
	ReportWaitAfter = time.Second
	// LongDrain is how long a node may run on after its drain began before the status asks what is to become of it.
	LongDrain = time.Hour
	// The status names a removed node for RemovedCallMemory after it has started. After a second
	// start it does for RemovedLoopMemory, which outlasts Kubernetes's longest wait between two.
	RemovedCallMemory = time.Minute
	RemovedLoopMemory = 6 * time.Minute
	// LossMemory is how long a loss stays in the status without being seen again.
	LossMemory = 5 * time.Second
)

// A node's lease on the right to accept tokens. See auth/authority.go. All nodes must agree on these.
const (
	// TokenQuestionGap is how often a node asks which tokens are revoked.
	TokenQuestionGap = 2 * Sweep
	// TokenTrust is how long after a question that was answered it accepts tokens.
	TokenTrust = time.Second
	// RevocationWait is how long a revocation waits for the leases of nodes that don't answer.
	RevocationWait = 2 * TokenTrust
	// VoterTrust is how long after most voters have answered a node that most members still renew its lease.
	// It is the time that an operator has to bring a second voter back before callers with tokens are stopped.
	VoterTrust = 15 * time.Minute
	// VoterWait is how long a removal of most members waits for that to end, in case they run on.
	VoterWait = VoterTrust + 5*time.Second
)
