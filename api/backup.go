package api

import "time"

// BackupFormat is the newest format of a backup. It rises when a reader of the last one would drop or misread something,
// in a BackupPart or in the states that OpReadCut gives.
const BackupFormat = 5

// PlainBackupFormat is that of a backup without timers, which release 0.4.0 reads too.
const PlainBackupFormat = 4

// These are the look-ups by which a backup cuts all shards at one moment. Each takes a Cut. An answer's epoch
// and offset say where the shard was cut. The last two are CONFLICT if the node no longer has the cut.
const (
	// OpBeginCut has clients' writes wait, and captures the state once the earlier ones are applied. It gives the horizon and the floors.
	OpBeginCut = "cut.begin"
	// OpEndCut lets the writes go on. Its revision is 1 if none has been taken since the cut began.
	OpEndCut = "cut.end"
	// OpReadCut gives a piece of the state as its result, and the size of all as its end.
	OpReadCut = "cut.read"
)

// LongestCut is the longest that one cut makes writes wait.
const LongestCut = 2 * time.Second
