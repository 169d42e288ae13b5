# Under a long overload, appends of a gRPC pipeline end long after their deadline

**Open.** Rank 357: While a node's link is overloaded, it can leave a gRPC pipeline unread for so long that appends end over 15 s after the caller's deadline. Keep your own deadline for each append, sent or not, or use the Go client.

**How it shows.** `workloads/overload/links.json` with `--api grpc` and a rate of 450 gave [570 to 1,673 violations](../measurements/overload.md). In four shorter runs on four cores every violation was of P4e, that calls end by their deadline. None was about data, and no lease was lost.

**Causes.**

1. **A rationing node stops reading a pipeline,** and counts `timeout_ms` from when it reads. So only the caller can keep a deadline. How long one pipeline goes unread was not measured.
2. **The bench's caller keeps its deadlines badly.** It looks only between sends and answers, and only at the front of its queues, where an append that is to be resent hides those behind it.

**What was tried,** all in the bench's caller, one run each, from 1,330 violations. Looking at each answer too left 50, and a timer 98. A timer and a look at every unsent append left 11, of which those printed were refused by the node 17 s after their deadline. None was kept: a deadline that the node can see would be the fix.

**Test.** `TestAnOverdueAppendEndsBehindOneThatIsToBeResent` is expected to fail. It shows only the second cause, so repeat the workload before closing this.
