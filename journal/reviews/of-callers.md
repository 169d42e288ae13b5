# An independent review of the fixes for callers: sessions, forwarding and the gateway

**Attacked.** The side link of renewals, the rules for `cut_off`, the ways of forwarding, `Producer.Abandon`, unsettled writes, the pacing of keys, and the bench's gRPC client.

**Found, and fixed.**

- [A dead lane of renewals](../bugs/dead-lane-of-renewals.md) cost a gateway's holder its lease.
- [The slow start](../bugs/slow-start-behind-a-dead-shard.md) of a gRPC producer let a dead shard stop its other appends.
- The Go client [stayed with a node that was not ready](../bugs/client-stays-with-an-unready-node.md).

**What held.** No way was found to store a write twice or out of order, to refuse one falsely, to count a TTL from too late, or to skip a watch's record.
The race detector found nothing in the client, the session, the gateway, or their tests with real nodes. The earlier reproductions and both stress tests of clients passed.
The new tests of the session, of `cut_off` and of a strained node each failed with their fix undone. The order in `Abandon` had no test, and has one now.

**What remains as it was recorded.**

- At 9,560 keys a second, every registration succeeded, and appends never fell below 2,900 a second. The rest were refused, so the first reproduction, which wants none refused, still fails.
- A node in a minority doesn't say `cut_off` to a call that it is serving. It does as soon as the call waits for a shard beyond its reach.
- A prefix watch on the larger side of a split keeps its pulse. No node could serve it whole.
- Callers with work for a dead shard reconnect about once a second. The load of a crowd of them was not measured.

**Changed tests.**

- `session/story_test.go` keeps the side link's requests from `take`. That is sound: the older tests count the other links' requests as before, and `renewal_test.go` counts the side link's.
- The random scenarios spared gRPC holders from L2 where over 2% of envelopes were lost or late. The same edit had also stopped cutting clients off from nodes in such weather, which weakened the checks of forwarding. Both are undone. 2,000 seeds with 5 or 20% lost, and such a holder in each, then broke no promise.
- `TestAFullNodeTakesRoomBackFromForwardedWatches` had once failed with `UNREACHABLE`. Pausing the writer for 1.3 s makes it fail so every time, since a silent channel breaks. The tests' `subscribe` now asks again then, as a client does, and doesn't count what was ended. Watches that are ended for want of room still fail it. No second reviewer has checked this change.
