# A Python watch from now, begun in a new task, can miss an append that the same client makes before that task first runs

**Open.** Rank 160: A Python watch from now, begun in a new task, can miss an append that the same client makes before that task first runs. Put `await asyncio.sleep(0)` between them.

**How it showed.** An independent test of the fixes showed it on real nodes, with [this script](../../test/open/testdata/members/python-watch-in-a-new-task-misses-own-append.py).

**Cause.** The watch holds appends back only once its generator runs. Queueing each append one turn of the loop later closed the gap, but was taken back: a program whose loop takes a second for a turn then timed out on its first append.

**Test.** `make test-open BUGS=python-watch-in-a-new-task-misses-own-append` expects the script to fail.
