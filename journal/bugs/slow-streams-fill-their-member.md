# Backlogs behind slow handlers hold up their member's other streams

**Open.** Rank 354: Events that wait behind slow handlers can fill a member's buffer for one node (1 MiB in Go, 128 KiB over gRPC and HTTP), and its other streams there then wait. That takes four backlogs, or one very large event. Nothing is lost. In Go, raise `BufferBytes`.

**How it shows.** Work on [large events in hand](large-event-holds-up-its-member.md) showed it.

**What could be done.** A member whose buffer is full, and which has nothing to take, could give back what waits behind its handlers. A node can't yet take back part of a run.

**Test.** `TestBacklogsBehindSlowHandlersHoldUpNoOtherStream` is expected to fail.
