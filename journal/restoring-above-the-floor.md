# A restore skips to the floor first, and readers pass the gap in silence

## The problem

An incarnation is its record's offset plus one, and a restored cluster began at offset 0. So a lock's fencing token went from 9 to 1 across a restore, and the docs told
the operator to reset every system that had seen one. Since the backup also brings the fences back, the new holder would have been shut out of its own streams.

## Options

These were weighed on paper.

| option | why not, or why |
| --- | --- |
| Add a base to incarnations. | Clients of earlier releases compute the incarnation from the offset. |
| End each epoch on a guess, as a recovery does. | Every read from the start would fail at a loss that is none, and every watcher would resync. |
| Begin each shard at a horizon. | Every read would say that its start may be trimmed, and the target may have registrations already. |
| Skip after the events. | Once retention passed the gap, a cursor that had read everything would be overtaken. A lock taken meanwhile would be low. |
| **Skip before the events, and have the map say that the gap never had records.** | It needs one rule for reads, and one for a replica's state. |

## How

The operator's command raises the floor in the map. Each writer then ends its epoch, and the close puts an epoch without replicas between the real end and the floor. Giving the gap
to the old epoch would have been shorter, but a deposed writer applies what it has up to its epoch's end, and would have applied a record that was never committed (`TestARecordPastTheEndStaysVoidBelowARaisedFloor`).

The gap counts as lost for repair and retention, which therefore need no change. It is also listed as skipped, and that alone makes a read jump over it, and a state pass it without a fork.

The floor is the highest of the clock's, `--above`, and the highest end of a shard in the backup plus 2^36. The last covers an old cluster that was itself ahead of the clock.
The backup's fences counted at first, which let one tenant's `--fence` with a time in nanoseconds put every offset beyond what JSON keeps exact.

## The price

Offsets take 7 bytes in place of 1 to 5 in cursors and messages. A restore with tokens needs an admin's. The simulator's checkers know only logs without gaps, so random seeds
don't raise floors: three stories and `TestFencingTokensRiseAcrossRestores` cover it.
