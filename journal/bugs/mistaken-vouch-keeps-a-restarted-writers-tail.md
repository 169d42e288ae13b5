# After a mistaken `vouch`, the last records of a deposed writer that had restarted had the offsets of lost ones

If old disks had forgotten a failover, after a mistaken `vouch` or on snapshots that were taken at different moments, the deposed writer's last writes could have the offsets of lost ones. A cursor from those then skipped them with no resync, and a fencing token or a revision could be given twice.

**Found by** the author of [the fix for a writer that still runs](mistaken-vouch-commits-a-deposed-writers-tail.md).

**Cause.** The writer's commit point is only in memory. After a restart, the running nodes' disks are the same whether the absent follower had synced those records, so that they were acknowledged, or had deposed the writer.

**Why those disks alone allow no fix.** To drop the records would lose acknowledged writes after a true `vouch`, as the search `leaps/flaw/a-restarted-writer-is-believed` shows. Only a second sync before every acknowledgement could tell the cases apart. The absent node stops as superseded when it returns.

**What a reader could tell.** A review pointed out that the reader knows the epoch of what it saw, as in Kafka's KIP-320. These designs were worked out against the code, and not built:

| design | why not |
| --- | --- |
| The epoch, or one byte of it, in every cursor. | It is exact. But a progress mark, a page's end, a stream's head and a delivery carry no epoch today, and a cursor that skips events can come from any of them, so each answer and each request with an offset needs a field, the flat encodings included. 0.4.0 must still parse the cursors that it is given, which leaves only an unused entry in the list of histories: a stream's cursor would grow from about 33 characters to 58, for everyone. |
| That byte folded into the cursor's history id. | No new request fields. But 0.4.0's client refuses a conditional append on a cursor whose history it doesn't know, and so would fail on a saved one. |
| Every cursor among the records that only the restarted writer held gets a resync. | No change to cursors. But a follower often lags by a few records, so a true `vouch` under load would report losses, and would go on doing so to readers who reach those records later. |
| A takeover without the writer skips the offsets that the writer may have numbered. | Exact, but we thought that every failover would leave a range in the map. It need not, and this is the fix. |

**A trial that was built, and left out** (1674c123). The leap recorded the *lone tail*: the records that only the restarted writer held. Later cursors named the leap inside their history's id, and an earlier cursor inside the tail got one resync. It had a model, four mutants and a test on real nodes, in about 310 lines of the product, and it ended the silent skip after `vouch`. It was left out for these reasons:

- It weakened promise 30, since a true `vouch` could then cost a resync.
- It left the rest of this bug: tokens and revisions are bare numbers, snapshots need no `vouch`, and 0.4.0's Go client names no leap.
- 0.4.0's client refused a conditional append on the new cursors.
- It was one more mechanism beside histories, forks, leaps, eras and refills, in every answer's path.

**Fix.** [Every epoch begins above all that the last writer can have stored](../skipping-between-epochs.md). The forgotten epoch's offsets then lie inside the leap, so its cursors get a resync, and its tokens are never given again.

**What remains.** The guarantees state both limits, under "Beyond the model".

- A failover from before `tideline upgrade finish` skipped nothing. If old disks forget such a one, the bug is as it was. So it is for one whose next epoch was planned before that command, or whose deposed writer was still a process of 0.4.0 with over 30,010 uncommitted records. Offsets that were given then can't be moved. `TestAForgottenFailoverFromBeforeTheUpgradeGivesItsOffsetsToTheTail` asserts the first case.
- A lock that the deposed writer had granted in its tail keeps its token, since a true `vouch` may have acknowledged it. That token is unique, but lower than the forgotten epoch's, like that of any lock from before the old disk was copied. Every later one is higher. `TestALockInADeposedWritersTailKeepsItsLowerToken` asserts it.

**Tests.** `TestTheTailOfADeposedWriterThatRestartedTakesNoLostOffset`, `TestARestartedWritersTailGivesNoFencingTokenTwice`, `TestSnapshotsFromAroundAFailoverResyncALostCursor` and `TestAForgottenTakeoverOfAPlannedEpochResyncsItsCursors` fail without the skip. The second used to want the tail's token to be above the lost ones, which no fix can give without dropping acknowledged writes. It now wants that token to differ from them, and the next to be above them.
