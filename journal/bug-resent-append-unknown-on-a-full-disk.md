# A resent append was "unknown" at once while a disk was nearly full

**How it showed.** An independent tester of the clients found it. It had 30 s, and was told so after 2 ms. That settles its sequence, so its caller had to drop it or risk a second copy.

**Cause.** A full disk refuses only the attempt that it sees. The session ended a write that was in doubt on that answer.

**Fix.** A producer's write that is in doubt is sent again until there is room, or its time is up. The tester's appends are now unknown only after their 30 s. A client's own writes end as before, since the registry's writes would wait behind them.

**Cost.** That producer's later appends to the shard wait behind it, where they were refused at once. A resent append for which its token's budget has no room is still told that its outcome is unknown at once; that was read, and not run.

**Test.** `TestAResentWriteWaitsForRoomOnAFullDisk`.
