# A resent append was "unknown" at once while a disk was nearly full

**How it showed.** An independent tester of the clients found it. It had 30 s, and was told so after 2 ms. That settles its sequence, so its caller had to drop it or risk a second copy.

**Cause.** A full disk refuses only the attempt that it sees. The session ended a write that was in doubt on that answer.

**Fix.** A producer's write that is in doubt is sent again until there is room, or its time is up. The tester's appends are now unknown only after their 30 s. A client's own writes end as before, since the registry's writes would wait behind them.

An independent tester of whole clusters met it too, in 1,519 of 12,224 checks. Two more changes came of that:

- New appends behind one that waits are refused, since they would hold their token's budget, which the registry needs.
- A client's own write waits up to a second for an old writer's answer to an earlier attempt, as when a full disk has moved the shard. If that answer is "full" too, the write is refused, and not unknown.

**Cost.** The producer's new appends to the shard may be refused only at the next try of the one that waits, up to 250 ms later. A resent append for which its token's budget has no room is still told that its outcome is unknown at once; that was read, and not run.

**Tests.** `TestAResentWriteWaitsForRoomOnAFullDisk`, `TestNewAppendsDoNotWaitForRoomBehindAResentOne` and `TestTheOldWritersLateAnswerSettlesAWriteThatFindsTheDisksFull`.
