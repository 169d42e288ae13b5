# After a move or a recovery, a cursor from a b18acb5 client gives newer clients a resync and repeated events

**Open.** Rank 164: After a move or a recovery, a cursor from a b18acb5 client gives newer clients a resync and repeated events.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/old-clients-cursor-repeats-events.py).

**Cause.** Such a cursor names no history.

**No fix.** After a move, its bytes are those of a cursor that the old machines gave for another event at that offset. To go on from it would skip events in silence for that reader, where the resync only repeats some and says so. Upgrade the clients before a move.

**Test.** `make test-open BUGS=old-clients-cursor-repeats-events` expects the script to fail.
