# After a mistaken `vouch`, a cursor from lost writes skipped a restarted writer's last records in silence

**Found by** the author of [the fix for a writer that still runs](mistaken-vouch-commits-a-deposed-writers-tail.md).

**Cause.** The writer's commit point is only in memory. After a restart, the running nodes' disks are the same whether the absent follower had synced its last records, so that they were acknowledged, or had deposed it and given their offsets to other writes. To drop them would lose acknowledged writes after a true `vouch`, as the search `leaps/flaw/a-restarted-writer-is-believed` shows. So they are kept, below the leap, where a lost write's cursor passed for a good one.

**Fix.** The leap records that **lone tail**: the records that only the restarted writer held. Cursors that are made from then on name the leap. One that lies in the tail and doesn't name it gets one resync, and goes on where it is.

- A cursor names the leap in the low half of its history's id. So its format, its steps, the packages and every request with a cursor stay as they were. The Go client, through which all ways in go, combines the two from each answer.
- A conditional append or deletion on such a cursor is refused as a conflict, and a backup marks a saved one as overtaken.
- A group's member remembers the epoch of the last event that it handled. If a leap has skipped that epoch, neither it nor the writer takes the tail for handled.
- The map takes the note before the tail is copied to a second disk. A rival recovery would otherwise find it on two, and close without one: `leaps/flaw/a-lone-tail-is-copied-first`.

A first version called everything since the last checkpoint lone in an epoch of two replicas, where the writer's answer alone decides. The recovery now waits up to a second for the follower's.

**Cost.** Nothing in a cluster that has kept no lone tail, but for 10 bytes in a conditional append. In one that has:

- After a true `vouch`, a reader that had got into the tail gets one resync, or one error from a read, and misses nothing. So does a conditional append on an event in it. [Promise 30](../amended-promises.md#30-no-needless-resync) is amended.
- A stream's cursor is 13 characters longer, as after a `recover`. A Go client of 0.4.0 reads and watches from such a cursor, but refuses a conditional append or a trim on it as a conflict. Its own cursors work as before.
- A member may be given again what it had handled in the moments before the outage, if the shard changed its epoch in those.

| design | why not |
| --- | --- |
| The epoch in every cursor, as in Kafka's KIP-320. | It gives no needless resync, and would cover snapshots too. But a progress mark, a page's end and a stream's head carry no epoch, and a prefix's cursor needs one for each shard. 0.4.0 must still parse it, which leaves only an unused entry in the list of histories: a stream's cursor would grow from about 33 characters to 58, for everyone. |
| That epoch folded into the cursor's history id. | 0.4.0's client would refuse a conditional append on any saved cursor of any cluster. |
| A resync for every cursor in the tail, with no leap in cursors. | Readers who reach those records later would be told of a loss too, and one that pages through them at every page. |
| The tail is appended again above the leap. | After a true `vouch`, acknowledged records would move, and with them incarnations and revisions that other records name. |
| A takeover without the writer skips the offsets that the writer may have numbered. | The only one that gives no offset twice. But every failover would leave a range in the map, and a gap in the offsets. |
| A lone tail at every cold start, and not only after `vouch`. | Any power cut under load would then lengthen all cursors. |

Only the fix was built. The others were worked out against the code.

**Tests.** The stories of `lone_tail_test.go`, four mutants, and `TestALostCursorInALoneTailIsToldSoByEveryWayIn` on real processes.

**What remains.** [The offsets are still given twice](a-restarted-writers-tail-has-the-offsets-of-lost-writes.md).
