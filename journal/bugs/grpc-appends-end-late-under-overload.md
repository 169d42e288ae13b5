# Under a long overload, appends of a gRPC pipeline end long after their deadline

**Fixed.** A message says when it was sent, as `sent_ms`, and the node counts its timeout from then. The bench's caller looks at every request by a timer.

**How it shows.** `workloads/overload/links.json` with `--api grpc` and a rate of 450 gave [570 to 1,673 violations](../measurements/overload.md). In four shorter runs on four cores every violation was of P4e, that calls end by their deadline. None was about data, and no lease was lost.

**Causes.**

1. **A rationing node stops reading a pipeline,** and counts `timeout_ms` from when it reads. So only the caller can keep a deadline. How long one pipeline goes unread was not measured.
2. **The bench's caller keeps its deadlines badly.** It looks only between sends and answers, and only at the front of its queues, where an append that is to be resent hides those behind it.

**What was tried,** all in the bench's caller, one run each, from 1,330 violations. Looking at each answer too left 50, and a timer 98. A timer and a look at every unsent append left 11, of which those printed were refused by the node 17 s after their deadline. None was kept: a deadline that the node can see would be the fix.

**Tests.** `TestAnAppendThatIsReadAfterItsTimeIsNotStarted`, and two in `lab/bench/grpcclient/stale_test.go`. The eleven that were left had been sent behind requests with later deadlines, where the caller never looked.

The same workload, cut to 75 s on four cores, then had no violation, against 856 before. Each is one run.

**A mistake on the way.** The first version counted `sent_ms` from the call's start. A review found that a clock which drifts would in the end have made every append late. `gateway/lateness.go` now learns its zero afresh.
