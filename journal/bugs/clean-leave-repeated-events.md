# A clean leave repeated events on a slow machine

**Fixed.** A member that leaves waits until each writer has saved its acknowledgements, or has been replaced.

**How it showed.** We first took it for the cause of [another bug](restore-dropped-a-groups-progress.md). It wasn't, but a story confirmed it: with one connection stalled for 300 ms, events that the leaver had handled came again. The guarantees say that a clean leave repeats nothing.

**Cause.** The member waited only 150 ms for the nodes, so that a leave would take under 200 ms. Then it deregistered. That goes to another shard, and could overtake its last acknowledgements, which were then refused as those of a member that has ended. A target for speed had been built in as a timeout.

**Test.** `TestALeaveWaitsForAWriterThatIsSlowToHearIt`.
