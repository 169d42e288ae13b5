# If all data directories are put back from copies, positions and fencing tokens are given again, and cursors skip events

**Open.** Rank 104: If all data directories are put back from copies, positions and fencing tokens are given again, and cursors skip events. Restore from a backup instead.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/copied-directories-reuse-positions.py).

**Cause.** Such a start begins no new history.

**Test.** `make test-open BUGS=copied-directories-reuse-positions` expects the script to fail.
