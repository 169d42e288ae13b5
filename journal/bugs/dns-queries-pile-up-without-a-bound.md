# DNS queries piled up in a node's memory without a bound

**How it showed.** An independent test of the clients and connectors found it. With two of three nodes down, 200,000 queries a second took the third to 1.5 GB. They need no token.

**Cause.** Package dns starts a goroutine for each packet. Only the look-up was charged, and any number of queries could wait for one look-up. A query could also keep its decoded records, and one over TCP could have 64 KiB.

**Fix.** At most 4,096 queries wait, and then the oldest fails, so a dead shard shuts out no other service. The socket is not read while 4,608 packets are under way. A query that waits keeps only its question, one that has given up leaves nothing, and TCP takes no longer a query than UDP.

The same flood now holds 42 MB of live heap and stacks, or 155 MB if each query has another name. The node's peak is 580 MB, of which the rest is the garbage that it allows itself.

**Cost.** Two short turns at one lock for each query. Not timed.

**Tests.** `TestQueriesForADeadShardAreBoundedAndShutOutNoOthers`, `TestAQueryThatWaitsKeepsNoneOfItsRecords` and `TestALongQueryOverTCPIsRefusedByItsLength` failed before. `TestPacketsAreReadNoFasterThanTheyAreAnswered` covers the socket.
