# After a client with many watches had left, the others' progress marks came only every 8 s

**How it showed.** The check from outside found it, with no fault. A client closed 3,000 watches, and gRPC watches on most shards were then silent for 8 s at a time, for over a minute. Promise 32 says about 2 s.

**Cause.** A round of marks remembered how many were left for the session that it was visiting. When those watches had gone it still charged for them, and the few that remained paid that off at their own slow pace.

**Fix.** It charges for no more marks than the session has watches.

**Test.** `TestACrowdThatLeavesSlowsNoOtherWatchsMarks`. In the check's own case the longest silence is now 2.1 s.

**Cost.** None.
