# A reader that had followed a mistaken recovery skipped the real cluster's events

**Fixed.** In a shard that has never forked, a cursor of an unknown history goes on from the horizon.

**How it showed.** An independent test of the runbooks recovered a node that was only cut off, and undid that as the manual says. A watcher that had followed got a resync in the real cluster, and then none of three retained events.

**Cause.** `Diverges` guesses the last fork below the cursor, and kept the cursor if there was none. That was far beyond the log, so the reader went on from its end.

**Cost.** After its resync, the reader gets the events from before the fork again.

**Tests.** `TestACursorFromAMistakenRecoverySkipsNothingOfTheParent`.
