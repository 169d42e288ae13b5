# Overloaded gRPC callers collapsed: almost no append got through

**How it showed.** Five nodes shared one core, and the bench played Harborline at a scale of 0.08 over gRPC. Under 1% of the appends were acknowledged. It was not the bench's own starvation: the bench could use any core, and needed under one. The Go client carried that load.

**Cause.** Every move made more work than it saved. Starved nodes are all late now and then, so they said `cut_off`, or missed the pulse. A caller then resent its whole backlog to the next node, while the last one went on sending the same appends.

**Fix.**

- For 10 s after it has found most nodes overloaded, a node says `cut_off` only when it has been out of touch for a second, and not 150 ms.
- A node drops the unfinished appends of a producer whose call has ended.
- A caller that keeps moving begins each call with 64 appends, and allows more silence. These are new rules for callers, which the bench follows.

With all three, two runs had 99 and 100% acknowledged, and lost no lease. Appends still waited for 10 to 16 s at the median, since the load is more than those nodes can serve over gRPC. The machine was busy with other work, so the figures show behaviour and not capacity.

**Tests.** `TestANodeOfAStrainedClusterKeepsItsCallersThroughAMomentOutOfTouch`, `TestANodeStopsTryingTheAppendsOfAProducerThatHasLeft`, `TestACallerThatKeepsMovingDoesNotResendItsWholeBacklog`. No test plays the whole collapse.

**Cost.** In an overloaded cluster, the callers of a node that is really cut off leave it 850 ms later. Callers that follow only the old rules still resend everything at each move.
