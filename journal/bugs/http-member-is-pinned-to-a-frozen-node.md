# Behind nginx, a member over HTTP could not leave a frozen node

**Fixed.** deploy/nginx.conf sends `/v1/consume` to each node in turn. `/v1/acknowledge` tries the nodes until one knows the member.

**How it showed.** An independent test of the fixes to consumers found it. With one node of three stopped, 0 of 8 joins reached a live one.

**Cause.** The file hashed the caller's address, and a frozen node's kernel still accepts connections. A key that the member picks would have needed a change in every caller.

**Cost.** An acknowledgement takes up to one request for each node, and 1 s more if it tries a frozen one. A `leave` that takes over 1 s is answered with an error.

**Test.** `TestAMemberBehindNginxJoinsAgainAtAnotherNode`.

**Since then** deploy/nginx.conf [has been deleted](nginx-keeps-calling-a-frozen-node.md), and its tests run behind HAProxy.
