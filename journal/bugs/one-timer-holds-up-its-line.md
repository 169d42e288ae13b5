# One timer that had to wait held up others

**Found by** three independent tests: of groups and timers, of clients' records, and of a workflow engine.

**How it showed.** One-byte timers never fired behind one of 20 KB that didn't fit the quota. Two refused deletions of a stream made other streams' timers 1.5 s late. Timers stayed behind a full namespace after their streams had been given another.

**Cause.** A line of due timers stopped at its first refusal, whatever that was about, and a timer's line was chosen once.

**Fix.** A refusal says whether it concerns the whole line, timers of that size, or one stream. For the last two, the stream steps aside with its later timers, which keep their order (`timers/aside.go`). Of those that lack room only the smallest is tried again, so a million cost one try in each sweep. The lines are made anew when the namespaces change.

**Cost.** About 200 bytes on the writer for each stream whose timers wait for room. When room returns, those fire smallest first, and not oldest first.

**Tests.** `TestATimerThatDoesNotFitHoldsUpNoSmallerOne`, `TestAStreamsDeletionHoldsUpNoOtherStreamsTimer`, `TestTimersFollowTheirStreamsIntoANewNamespace`, `TestTimersThatDoNotFitCostLittleAndHoldUpOnlyTheirStreams`.
