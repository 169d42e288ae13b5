# After a move or a recovery, a cursor from a b18acb5 client gives newer clients a resync and repeated events

**Open.** Rank 164: After a move or a recovery, a cursor from a b18acb5 client gives newer clients a resync and repeated events.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/old-clients-cursor-repeats-events.py).

**Cause.** Such a cursor names no history.

**Test.** `make test-open BUGS=old-clients-cursor-repeats-events` expects the script to fail.
