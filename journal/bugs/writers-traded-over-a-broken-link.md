# When some links failed, two nodes took a working shard from each other without end

**How it showed.** Two of three zones lost their link, and both still reached the third. Writers changed 1,000 to 2,000 times a second for as long as that lasted.
Each change gave every lease a full TTL, so dead instances stayed listed. A ring of five nodes did the same.

**Cause.** A writer was silent once any two nodes missed it, even while it committed with its other follower. The follower across the break took over.
The old writer stayed on as the third replica, found the new one silent in the same way, and took the shard back. Escapes are never damped.

**Fix.** A follower leaves a silent writer alone while the other follower can work, and has a link to it (`placement/review.go`). The writer then replaces the follower that it can't reach.
A node's recoveries can now begin a moment apart, so its closes also wait, within the same 20 ms, for those that are about to begin (`shardlog/close.go`).

**Tests.** `TestWritersStayWhenTwoZonesLoseTheirLink`, three cases of `TestReview`, and `make sim-cuts`, which tries every pattern of cuts among four nodes.

Two tests were changed, and want what they did before.
`TestAWriteThatOvertakesALateSealIsKept` staged exactly this takeover. It now cuts the writer off from all, and mends the link to the unsealed follower once the other has sealed.
In `TestReview`, the members now say that they don't hear a dead node.

**Cost.** A failover waits until both followers miss the writer, not just one and any other node.
A writer whose only link is to one follower now keeps its shard, with two replicas taking records. If that follower then crashes, sticks or gets no records, the shard waits for it or for a link.
Before, it had moved by then.
