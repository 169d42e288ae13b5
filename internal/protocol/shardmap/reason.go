package shardmap

// A Reason says why an epoch began. The map stores its number, so new ones go at the end.
type Reason uint8

const (
	NoReason Reason = iota
	FirstEpoch
	ReplicasLost
	StoreRebuilt
	LeftSealed
	WriterLost
	WriterUnreachable
	WriterRestarted
	WriterDiskStuck
	WriterDiskFull
	WriterSlow
	WriterStopping
	WriterMovingHome
	FollowerFailed
	FollowerRestarted
	FollowerLeftBehind
	FollowerDiskFull
	FollowerSlow
	FollowerStopping
	ReplicaMovingHome
	FollowerLost
	FloorRaised
)

var reasons = map[Reason]string{
	FirstEpoch:         "first epoch",
	ReplicasLost:       "every replica lost",
	StoreRebuilt:       "epoch store rebuilt",
	FloorRaised:        "floor raised",
	LeftSealed:         "left sealed",
	WriterLost:         "writer lost",
	WriterUnreachable:  "writer unreachable",
	WriterRestarted:    "writer restarted",
	WriterDiskStuck:    "writer's disk stuck",
	WriterDiskFull:     "writer's disk full",
	WriterSlow:         "writer slow",
	WriterStopping:     "writer stopping",
	WriterMovingHome:   "writer moving home",
	FollowerLost:       "follower lost",
	FollowerFailed:     "follower failed",
	FollowerRestarted:  "follower restarted",
	FollowerLeftBehind: "follower left behind",
	FollowerDiskFull:   "follower's disk full",
	FollowerSlow:       "follower slow",
	FollowerStopping:   "follower stopping",
	ReplicaMovingHome:  "replica moving home",
}

func (r Reason) String() string { return reasons[r] }

// IsHandover reports whether the previous writer was well, and so able to tell clients where to go.
func (r Reason) IsHandover() bool { return r == WriterMovingHome || r == WriterStopping }

// IsPlanned reports whether nothing had failed when the epoch began.
func (r Reason) IsPlanned() bool {
	return r.IsHandover() || r == ReplicaMovingHome || r == FollowerStopping || r == FloorRaised
}
