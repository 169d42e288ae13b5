# A search for a rare name reads the disk once for each retained epoch of its shard.

**Open.**

**How it shows.** A stream's first conditional append, or a read of a rare stream, is slower the more often its shard has changed epoch within the retention. A noisy day can leave 3,400 epochs in a shard. The answer is right, other reads take their turns, and the search ends within 2 s of its caller leaving.
After an accepted loss, a backward read's search of what lies before the loss ends only with its session.

**Cause.** A query of a disk or of a peer is about one epoch, because only the shard's index knows where each ended. So the filters of [groups of files](bug-searches-of-a-long-history.md) save nothing across epochs.

**Why it is left.** No fix was tried. It needs a query that spans epochs, which changes the contract of a disk and the messages between peers.

**Test.** `TestASearchPassesOverEpochsThatLackItsName`, which is expected to fail.
