# A brief run between two clean stops passes for a crash

**Open.** Rank 375: If a stopped node is started and stopped again within about 0.1 s, in the 20 s after other nodes started, dead leases can expire `--away-after` late. They are marked unheard on time. Start that node again.

**Found by** an independent test of [the fix for a joining node](stop-while-joining-delays-an-expiry.md), in 19 of 147 tries on real nodes, and at a2e46cfa too.

**Cause.** By a reading of the code: one node's sweep falls within the run, and it tells those that have lately started when it lost the node. The writer's sweeps miss the run, so it keeps its own earlier date, and takes the later one for a second run after the stop.

**What was tried.** Keeping every boot for three sweeps before it retires, as a joining node is kept, makes the story pass. It came after the last change to the protocol.

**Test.** `TestANodeThatRunsBrieflyBetweenTwoCleanStopsDelaysNoExpiry` is expected to fail. `TestANodeThatRunsForSomeSweepsBetweenTwoCleanStopsDelaysNoExpiry` is its control.
