# Reads and watches hung at events that a lost trim had purged

**Found by** an independent test of recovery. The survivor had missed a trim, and the two disks that had purged its events were put back after `recover`. At those, a read of the stream from its start timed out for good, and so did a watch since `oldest`. With an archive no disk need come back, since the lost nodes have purged that, for a trim or for retention. A watch of a prefix or a shard, and a group, then said resync for ever, and got no later event.

**Cause.** Both took a stub that the state doesn't explain for a trim that the node had yet to apply, and waited for it. This trim never comes.

**Fix.** A read from the start finds where such stubs end, and begins there with that as its horizon (`node/strays.go`). It does so on the client's next try, so that a trim which was only late is obeyed with a fresh state. It replaces [a fix for floors](stream-unreadable-after-a-forgotten-floor.md), which passed the stubs anew for each read, as many at a time as its limit. On real nodes with 500,000 of them, a watch since `oldest` had no answer in 6 s with that, and has its events with this. A resync covers such stubs in the page at hand (`watch/removed.go`). That the disks disagreed was [fixed later](put-back-disk-keeps-its-purges.md).

**Test.** `TestAReadFromTheStartPassesEventsThatALostTrimHadPurged` and `TestAWatchPassesEventsThatALostTrimHadPurged`.

**Cost.** One retry for the first such read of a stream at a node in each epoch. A watch gets a resync for each page of such stubs.
