# Backlogs behind slow handlers hold up their member's other streams

**Open.** Rank 354: Events that wait behind slow handlers can fill a member's buffer for one node (1 MiB in Go, 128 KiB over gRPC and HTTP), and its other streams there then wait. That takes four backlogs, or one very large event. Nothing is lost. In Go, raise `BufferBytes`.

**How it shows.** Work on [large events in hand](large-event-holds-up-its-member.md) showed it.

**Tried, and undone.** In 1d6b0da4 a full member with nothing to take dropped what waited behind handlers that had run for 500 ms, and the node sent it again. The story passed. An independent test of that change then found two faults. The batch in hand kept the dropped events in memory after their credit had been given back, so ten gRPC members grew a node by over 1 GiB in 20 s at a budget of 128 MiB. And a released stream counted as stuck, so its batches were of 10 and 1 in turn, and a slow consumer caught up 35 to 40% more slowly. The first is worse than this delay. Another attempt must copy the batch out of its decoded answer, and drop events only while some other stream waits.

**Test.** `TestBacklogsBehindSlowHandlersHoldUpNoOtherStream` is expected to fail.
