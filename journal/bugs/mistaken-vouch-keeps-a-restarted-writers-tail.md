# After a mistaken `vouch`, the last records of a deposed writer that has restarted have the offsets of lost ones

**Open.** Rank 105: If old disks have forgotten a failover, after a mistaken `vouch` or on snapshots that were taken at different moments, the deposed writer's last writes can have the offsets of lost ones. A cursor from those then skips them with no resync, and a fencing token or a revision can be given twice. Never vouch for a disk that was restored.

**Found by** the author of [the fix for a writer that still runs](mistaken-vouch-commits-a-deposed-writers-tail.md).

**Cause.** The writer's commit point is only in memory. After a restart, the running nodes' disks are the same whether the absent follower had synced those records, so that they were acknowledged, or had deposed the writer.

**Why no fix is possible from those disks.** To drop the records would lose acknowledged writes after a true `vouch`, as the search `leaps/flaw/a-restarted-writer-is-believed` shows. Only a second sync before every acknowledgement could tell the cases apart. The absent node stops as superseded when it returns.

**What a reader could tell.** A review pointed out that the reader knows the epoch of what it saw, as in Kafka's KIP-320. These designs were worked out against the code, and not built:

| design | why not |
| --- | --- |
| The epoch, or one byte of it, in every cursor. | It is exact, and still the way to go. A progress mark, a page's end, a stream's head and a delivery carry no epoch today, and a cursor that skips events can come from any of them, so each answer and each request with an offset needs a field, the flat encodings included. 0.4.0 must still parse the cursors that it is given, which leaves only an unused entry in the list of histories: a stream's cursor would grow from about 33 characters to 58, for everyone. |
| That byte folded into the cursor's history id. | No new request fields. But 0.4.0's client refuses a conditional append on a cursor whose history it doesn't know, and so would fail on a saved one. |
| Every cursor among the records that only the restarted writer held gets a resync. | No change to cursors. But a follower often lags by a few records, so a true `vouch` under load would report losses, and would go on doing so to readers who reach those records later. |
| A takeover without the writer skips the offsets that the writer may have numbered. | Exact, but every failover would leave a range in the map. |

**A trial that was built, and left out** (1674c123). The leap recorded the *lone tail*: the records that only the restarted writer held. Later cursors named the leap inside their history's id, and an earlier cursor inside the tail got one resync. It had a model, four mutants and a test on real nodes, in about 310 lines of the product, and it ended the silent skip after `vouch`. It was left out for these reasons:

- It weakened promise 30, since a true `vouch` could then cost a resync.
- It left the rest of this bug: tokens and revisions are bare numbers, snapshots need no `vouch`, and 0.4.0's Go client names no leap.
- 0.4.0's client refused a conditional append on the new cursors.
- It was one more mechanism beside histories, forks, leaps, eras and refills, in every answer's path.

**What would fix all of it.** A takeover that skips every offset which the writer may have numbered. That needs skips which cost the map nothing, and belongs with the next change to failover.

**Tests.** `TestTheTailOfADeposedWriterThatRestartedTakesNoLostOffset`, `TestARestartedWritersTailGivesNoFencingTokenTwice` and `TestSnapshotsFromAroundAFailoverResyncALostCursor` are expected to fail.
