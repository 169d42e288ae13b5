# Behind nginx, a client with 128 watches could make no further call

**How it showed.** An independent test of the clients and connectors found it. The next call on that connection waited until its deadline.

**Cause.** nginx allows 128 calls on a connection by default, where a node allows 4,096. HAProxy has no such limit.

**Fix.** deploy/nginx.conf sets the nodes' limit.

**Test.** `TestTheBalancersCarryAsMuchAsANodeDoes` failed before.

**Since then** deploy/nginx.conf [has been deleted](nginx-keeps-calling-a-frozen-node.md), and its tests run behind HAProxy.
