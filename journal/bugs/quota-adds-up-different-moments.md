# A quota trimmed a namespace that was never over 61% of it

**How it showed.** An independent test of the core found it, with no fault. Jobs each wrote 0.6 MB under a quota of 1 MB, and were deleted before the next began. Within 15 s, twelve old events were gone.

**Cause.** The leader added up each writer's latest count. Each was exact, but of another moment, so a deleted stream and its successor were counted together.

**Fix.** The leader begins a round at one moment (`quota/round.go`). A writer counts only events that it had applied at a report which the leader had heard by then, and that it still has after hearing of the round. No clocks are compared. While a node of the last release leads or writes, its counts are added as before.

**Cost.** A trim leaves out the last round's appends, about half a second's worth. Under steady deletions a namespace with a quota of 1 MB reached 1.4 MB, which is two seconds' worth.

**Test.** `TestAQuotaAddsUpNoBytesThatWereNeverThereTogether`.
