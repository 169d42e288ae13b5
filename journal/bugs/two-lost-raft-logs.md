# Two voters that knew their Raft logs to be lost went on from an old map, in silence

**How it showed.** An independent tester of the core found it. One node of three was down while the others changed epochs and took appends. Those two crashed, and came back with damaged Raft logs, or one with that and one with an empty disk. Status passed, reads lacked 6 to 9 of 24 acknowledged events, and their positions were given out again. That takes two bad disks, but both were known to be, so promise 62 wants it reported.

**Cause.** Only a replaced disk counted as a lost voter. One that had lost its Raft log was taken for a witness in the restart check.

**Fix.** Such a voter says that it is *blank*. While the blank and the replaced make up a quorum, none of them votes, and status says that the store is lost. `accept-loss` rebuilds it, and keeps the blank nodes (`epochstore/blank.go`) and [their records](rebuild-gives-up-intact-events.md).
The model has one bad disk at a time, so it never reaches this rule, and was not changed.

**Test.** `TestVotersThatHaveLostTheirRaftLogsDoNotGoOnFromAnOldMap`. With the tester's script the loss is now reported, and one damaged log still costs nothing.

**Cost.** New fields in the peer protocol. Two such disks now take an operator and a rebuild, even if the third voter's log was complete, which nobody can tell.
