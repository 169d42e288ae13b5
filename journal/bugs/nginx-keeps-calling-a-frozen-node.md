# nginx goes on sending other callers' calls to a frozen node

**Open.** Rank 212: Behind deploy/nginx.conf, a node that is frozen, or cut off from the others, keeps its share of plain gRPC and HTTP calls. Each waits for its deadline, so a short lease can expire. Give calls short deadlines and repeat them, or use HAProxy.

**Found** with [the same bug in the packages](packages-behind-nginx-wait-at-a-frozen-node.md), which is fixed.

**Cause.** A frozen node's kernel accepts connections, and nginx has no health check. It answers the callers' pings itself, so they see a sound connection. A call that its caller gives up doesn't count as a node's failure.

| option | why not |
| --- | --- |
| Keep each connection to one node, as for the packages | Such a caller never makes a new connection, so all of its calls would fail, and its repeats too. |
| A short `grpc_read_timeout`, and then the next node | Not tried. A write might take effect twice, and a read may rightly take long. For renewals alone, it would turn each slow failover into errors from every node in turn. |

**Test.** `TestRenewalsBehindNginxGoRoundAFrozenNode` is expected to fail.
