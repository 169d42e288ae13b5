# A watch of a busy prefix could wait for ever to begin

**Fixed.** A shard whose start is not yet fixed subscribes even while the watch's buffer is full, with no credit.

**How it showed.** In a review under load. A watch of a prefix without a cursor began as one node of three froze for 1 s. At 25 MB/s, 6 of 6 watches over HTTP stayed silent, and 1 of 6 in Go hung until its deadline. At 2 MB/s, 2 of 3 over HTTP ended after 30 s with "22 of 32 shards did not answer". One of three hung with no fault at all: it was the first watch at its node, whose gateway had yet to reach the others. A soak also had a Go watch with no event and no error for 31 minutes, which fits this cause, but was not traced.

**Cause.** A deadlock. The call that opens such a watch returns once every shard has answered, so that nothing written afterwards is missed. Meanwhile the quick shards' events filled half the window, which is 32 KiB at a gateway and 2 MiB in Go. `bundleHomeless` then subscribed to no further shard until something was consumed, and nobody could consume before the call had returned.

**Fix.** A first answer, be it a progress mark or a snapshot, costs no credit. So a part that has had none subscribes whatever the window holds, in a bundle with a credit of 0, which is topped up once the reader consumes. The buffer's bound is as it was, and 0.4.0's nodes serve such a subscription as they are. The sweep also moves a part that has never answered if its bundle has no credit: it used to take that silence for a reader that had stopped.

**Options.**
- Subscribing with the usual credit, whatever the window holds, lets each failover add a bundle's credit to a watch that nobody reads.
- Giving no credit until every shard has answered costs each new watch a round trip, and silences a gateway's watch of services while one shard is down.
- Returning before the start is fixed loses the events that a caller writes next.

**Other calls that wait for all shards.** The Go client, gRPC, HTTP and `tideline watch` all open a watch through `Client.watch`, for streams, services and values alike. A watch of one shard has nothing in its buffer before its first answer. A group's member returns from `Join` without waiting for its seats. Look-ups by prefix, searches for a time and a backup's cut use no credit.

**Tests.** `TestABusyPrefixBeginsInAFailoverThoughNobodyReadsIt` in the simulator, at writers, at followers and for services, which also checks the bound. `TestAWatchOfABusyPrefixBeginsInAFailover` on real nodes, in Go, over gRPC and over HTTP. Both fail without the fix.
