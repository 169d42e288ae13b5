# A shard leaps after an end that may be too early

**Problem.** [A mistaken `vouch`](bugs/vouch-for-an-old-disk-loses-writes.md) and [copied directories](bugs/copied-directories-reuse-positions.md) end an epoch too early, and the shard then gave the same positions to other writes.

**Decision.** Such a close skips to the clock's floor, in offsets and in epochs, and the map remembers the range. Readers pass it in silence, since a true `vouch` loses nothing. A cursor, a checkpoint or a map from inside it proves a loss.

| option | what came of it |
| --- | --- |
| A `vouch` begins a history. | Reasoned only. If the absent voter returns at that moment and commits with one of the others, both are superseded, and a true word causes an outage. |
| The skipped range counts as lost. | Reasoned only. Every reader would be told of a loss after every true `vouch`. |
| Leap whenever no replica can prove its disk, as after any restart of the whole cluster. | Built, rejected, and later [chosen](#every-cold-start-leaps). It alone covers snapshots. But lost checkpoints can't be made up from the logs across a skip (`TestThreeLogsAreEnoughToReadForgottenEpochs` failed), losses are dated later (`TestALossSaysHowLateItsEventsCanHaveBeen`), and the map grows with each restart. |

That build also showed that a quota could put a floor inside a leap, whose readers then got a second resync. Floors now pass it. With every disk taken for a copy, 500 seeds found nothing else that leaps cause.

**The simulator.** Its ledger had a place for every offset. It now knows leaps, and checks that nothing in one was committed, so the checks stay on after a `vouch`.

## Every cold start leaps

A review tried the third option again. Lost checkpoints could by then be made up across a skip, and the other two objections were small.

| objection | what was done |
| --- | --- |
| A loss was dated by the leap that followed it. | The date goes by the last offset before the leap. |
| The map grew with each restart. | A leap leaves the map once the shard's base has passed it. The horizon would be too soon: a stream's cursor is still good between the two. The last leap always stays. |
| Two maps were compared by their number of leaps. | They are compared by where the last one landed. If both sides have leapt since they parted, the later one wins. Equal counts would have hidden that. |

Leaps in every cluster showed four more places that took one for a loss, or for records:

- Once retention had passed a leap, a cursor just before it got a resync or an error in a watch or a read of several streams, though it had missed nothing.
- A conditional append was refused while a shard's state was in doubt, if only a leap followed its stream's head.
- A group's count of unread records included the skipped offsets.
- A cold start just after `accept-loss` ended a waiting append as unknown, since the shard forgot its producers up to the end of the leap.
