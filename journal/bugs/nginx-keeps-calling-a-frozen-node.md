# nginx goes on sending calls to a frozen node

**Open.** Rank 212: Behind deploy/nginx.conf, a node that is frozen, or cut off from the others, keeps its share of the calls. Each waits for its deadline, and a lease of a few seconds can expire. Give the packages the nodes' own addresses, or use HAProxy.

**Found by** [the conformance suite, run through that file](../reviews/the-last-changes-to-tests.md#through-the-balancers). With one node of three frozen for two minutes, calls of both packages kept waiting 30 s. Two leases of 2 s with no linger expired, and none of 30 s. No answer was wrong. Calls waited as long beside a node that was cut off from its peers.

**Cause.** A frozen node's kernel accepts connections, and nginx has no health check. It answers the callers' pings itself, so they see a sound connection. A call that its caller gives up doesn't count as a node's failure.

**What was weighed, and not built.** A short `grpc_read_timeout` would let nginx try the next node. It can't be had for writes, which might then take effect twice, nor for reads, which may rightly take long. For renewals alone it would turn each slow failover into errors from every node in turn, and needs a trial of its own.

**Test.** `TestRenewalsBehindNginxGoRoundAFrozenNode` is expected to fail.
