# A watch of a lock at a node that is cut off goes on showing the last holder, with no staleness or error

**Open.** Rank 146: A watch of a lock at a node that is cut off goes on showing the last holder, with no staleness or error.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/watch-lock-is-stale-in-silence.py).

**Cause.** It sends only changes, and has no pulse.

**Test.** `make test-open BUGS=watch-lock-is-stale-in-silence` expects the script to fail.
