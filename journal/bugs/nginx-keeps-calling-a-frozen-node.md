# nginx went on sending other callers' calls to a frozen node

**Fixed**, by deleting deploy/nginx.conf, which 5a5ee95c still has. Only a balancer that checks health is shipped.

**How it showed.** Behind that file, a node that was frozen or cut off kept its share of plain gRPC and HTTP calls. Each waited for its deadline, so a short lease could expire.

**Found** with [the same bug in the packages](packages-behind-nginx-wait-at-a-frozen-node.md), which is fixed.

**Cause.** A frozen node's kernel accepts connections, and nginx has no health check. It answers the callers' pings itself, so they see a sound connection. A call that its caller gives up doesn't count as a node's failure.

| option | why not |
| --- | --- |
| Keep each connection to one node, as for the packages | Such a caller never makes a new connection, so all of its calls would fail, and its repeats too. |
| A short `grpc_read_timeout`, and then the next node | Not tried. A write might take effect twice, and a read may rightly take long. For renewals alone, it would turn each slow failover into errors from every node in turn. |

**What HAProxy lacked.** Moving nginx's tests to it showed two gaps:

- It gave a frozen node no new connections, but kept the old ones. A plain gRPC caller never makes another, so all its calls timed out for as long as the freeze lasted. The file now has `on-marked-down shutdown-sessions`. The cost is that a node which fails two checks only because it is slow loses its callers, and their calls under way have unknown outcomes. A new connection that is trying a stopped node at that instant is closed too, which two tests met in about 1 run of 10 on busy cores.
- An `Acknowledge` over HTTP that came on a new connection reached a node that didn't know the member. nginx had tried each node. A node now passes it on, as it did over gRPC.

**Tests.** `TestRenewalsBehindHAProxyGoRoundAFrozenNode` and `TestAMemberBehindHAProxyAcknowledgesAtItsOwnNode` failed without those two changes. Every other test behind nginx has its like behind HAProxy. An independent tester's script, which consumed through nginx, now does so through HAProxy, as its control did.
