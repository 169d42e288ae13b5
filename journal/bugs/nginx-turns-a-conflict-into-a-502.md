# nginx turned a conflict into a 502

**How it showed.** An independent test of the clients and connectors found it. A refused registration of 4 KB reached its gRPC caller as `UNAVAILABLE`.

**Cause.** The conflict travels in a trailer, and nginx takes 4 KiB of those. It also took only 8 KiB of an HTTP header or query, where a prefix watch has its cursor. HAProxy passes TCP through, and has neither limit.

**Fix.** deploy/nginx.conf sets both.

**Cost.** Up to 64 KiB of nginx's memory for each gRPC call.

**Test.** `TestTheBalancersCarryAsMuchAsANodeDoes` failed before.

**Since then** deploy/nginx.conf [has been deleted](nginx-keeps-calling-a-frozen-node.md), and its tests run behind HAProxy.
