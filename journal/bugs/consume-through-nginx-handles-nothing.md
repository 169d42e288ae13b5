# Through nginx, a member handled next to nothing

**Fixed.** deploy/nginx.conf sends `Consume` and `Acknowledge` to one node: by connection over gRPC, and by [trying each node](http-member-is-pinned-to-a-frozen-node.md) over HTTP. A package's member that can't acknowledge warns, and waits from 100 ms up to 10 s before it joins again.

**How it showed.** An independent test of the clients found it. The packages handled 0 to 3 of 20 events in 12 s, with no error, and left up to 84 dead members.

**Cause.** nginx balanced each call, so `Acknowledge` reached a node without the member. It would also have replaced the connection after 1,000 calls.

**Cost.** A member over gRPC that joined while its node was down joins again when that returns.

**Test.** `TestAMemberBehindNginxAcknowledgesAtItsOwnNode`, and each package's test of a member that can't acknowledge.

**Since then** deploy/nginx.conf [has been deleted](nginx-keeps-calling-a-frozen-node.md), and its tests run behind HAProxy.
