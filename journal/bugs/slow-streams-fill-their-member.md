# Backlogs behind slow handlers held up their member's other streams

**Fixed.** Events that waited behind slow handlers filled a member's buffer for one node (1 MiB in Go, 128 KiB over gRPC and HTTP), and its other streams there then waited. That took four backlogs.

**How it showed.** Work on [large events in hand](large-event-holds-up-its-member.md) showed it.

**Tried, and undone.** In 1d6b0da4 a full member with nothing to take dropped what waited behind handlers that had run for 500 ms, and the node sent it again. An independent test found two faults. The batch in hand kept the dropped events in memory after their credit had been given back, so ten gRPC members grew a node by over 1 GiB in 20 s. And a released stream counted as stuck, so its batches were of 10 and 1 in turn, and a slow consumer caught up 35 to 40% more slowly.

**Fix.** The same drop, after 20 ms, while the member has a free slot and the buffer is half full (`clientcore/budget.go`). A gateway now keeps only the offsets of a batch that it has sent on, so nothing holds the dropped events there. The release says how many events the member takes at a time. The node sends that many, and then one more for each that is handled, so batches stay whole and a stream wastes about as much as it handles at most. In a Go program, an event in hand can still keep the rest of its message in memory, which is a quarter of the buffer.

**Test.** `TestBacklogsBehindSlowHandlersHoldUpNoOtherStream`.
