# Each return from a clean stop delayed a dead lease's expiry by a sweep

**How it showed.** The simulator, seed 944005999, which failed alike at 242724a3. Two nodes restarted within a TTL of 1 s. The lease was marked after 1.7 s, and was still live after 2 s. For one sweep just after each return, the writer held it for `absent_node`, and many restarts within one TTL added up.

**Cause.** [The roll call](late-messages-hide-a-cut.md) had gone on calling the node while it was stopped. When it was back, its answers were overdue by its whole absence, so it only seemed to be in reach, until it answered the next call.

Our first guess was that the new boot's heartbeat ends the planned stop a moment before the absence ends. A trace showed no such sweep in the story.

**Fix.** A member that is back from a clean stop has half a second to answer, as any member has. What its messages prove about a minority is unchanged, and so is the condition that [two earlier changes](stop-unseen-by-a-node-that-was-cut-off.md) lost live leases by.

**Cost.** If that node is cut off again at once while its old messages still arrive, the hold begins half a second after its return. The shortest lease outlasts that.

**Tests.** `TestNodesThatReturnFromACleanStopDelayNoExpiry` failed before. `TestLateMessagesFromANodeThatHasJustReturnedCostNoLease` guards the hold.
