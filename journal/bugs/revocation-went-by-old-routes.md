# `token revoke` succeeded without a shard's writer and its new follower

**How it showed.** An independent review drained a follower on real nodes, and killed the writer and the follower that had taken its place. A client that had been idle since before the drain then had its revocation confirmed. Had the two been cut off, they [would have served the token](revoked-token-at-nodes-that-are-cut-off.md).

**Cause.** The client [tells by its routes](revocation-confirmed-too-soon.md) whether absent nodes share a shard. An idle client is not told of a new follower, and hears late of a handover.

**Fix.** A node sends a session its new routes before each list of tokens (`server/session.go`). So a list that lacks the token comes with the routes of that node's map.

**Test.** `TestARevocationIsNotConfirmedWhileAWriterAndItsNewFollowerAreAbsent` (slow) failed in six runs of eight before, and in none of eight afterwards.

It was later staged on seven real nodes with a real split, once each way. Before the fix an idle client had its revocation confirmed, and the pair stored the token's append. Now the call fails.

**Cost.** At most one more message to such a client for each change of routes. No format changed.
