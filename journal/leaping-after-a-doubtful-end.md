# A shard leaps after an end that may be too early

**Problem.** [A mistaken `vouch`](bugs/vouch-for-an-old-disk-loses-writes.md) and [copied directories](bugs/copied-directories-reuse-positions.md) end an epoch too early, and the shard then gave the same positions to other writes.

**Decision.** Such a close skips to the clock's floor, in offsets and in epochs, and the map remembers the range. Readers pass it in silence, since a true `vouch` loses nothing. A cursor, a checkpoint or a map from inside it proves a loss.

| option | what came of it |
| --- | --- |
| A `vouch` begins a history. | Reasoned only. If the absent voter returns at that moment and commits with one of the others, both are superseded, and a true word causes an outage. |
| The skipped range counts as lost. | Reasoned only. Every reader would be told of a loss after every true `vouch`. |
| Leap whenever no replica can prove its disk, as after any restart of the whole cluster. | Built. It alone covers snapshots. But lost checkpoints can't be made up from the logs across a skip (`TestThreeLogsAreEnoughToReadForgottenEpochs` failed), losses are dated later (`TestALossSaysHowLateItsEventsCanHaveBeen`), and the map grows with each restart. |

That build also showed that a quota could put a floor inside a leap, whose readers then got a second resync. Floors now pass it. With every disk taken for a copy, 500 seeds found nothing else that leaps cause.

**The simulator.** Its ledger had a place for every offset. It now knows leaps, and checks that nothing in one was committed, so the checks stay on after a `vouch`.
