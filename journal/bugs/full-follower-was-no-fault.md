# A leader whose disk filled deposed its own successor, and the simulator's checker had been made to excuse that

**How it showed.** Seeds 565802986071 and 624032392782 failed L1. A disk filled by itself, on a follower that also led the epoch store. The writer sealed its epoch, and the store took 389 and 447 ms to close it. That doubt earned a dead lease the grace.
At first the checker was changed to excuse the time in which a full follower is replaced, and the system was left alone.

**Cause.** The old leader stood for election just after it had voted for its successor, for two reasons. A winner takes a moment to say that it leads, and a voter that had not been looking for a leader took that moment for a vacancy. And a voter that is unwell leaves an election to the others for 200 ms, but a leader still counted those from before its own election.

**Fix.** A voter leaves the candidate that it has voted for 150 ms to say that it leads, and a leader forgets when there last was none (`epochstore/campaign.go`). The excuse for a full follower is gone from L1.

**Test.** `TestALeaderWhoseDiskFillsLeavesTheElectionToItsSuccessor` failed on all of twenty seeds before, and passes on them. In 600 calm clusters that were set up for this, L1 failed once without the fix and never with it. The second seed passes with the fix alone, but that proves little, since its run differs from an earlier election on. The first was not played again.

**Cost.** If a candidate fails just as it wins, a voter may stand up to 150 ms later.

**The checker now.** `TestALeaseThatRunsOutWhileAFullFollowerIsReplacedGetsOnlyTheGrace` withholds Raft's messages for half a second, so it now tells the checkers of a fault. Its own checks are the same.
L1 still excuses a change of *writer* for a full disk, as it did at ad4b8b0 and as [the guarantees](../../docs/guarantees.md#leases) do. That includes a disk that was full at the seal but has room by the close, and a full writer that finishes a follower's seal: see `TestALeaseThatRunsOutWhileAFullWriterIsReplacedGetsOnlyTheGrace` and `TestALeaseGetsOnlyTheGraceIfAFullWriterFinishesItsOwnReplacement`.
