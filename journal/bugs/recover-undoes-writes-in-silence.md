# After `recover`, values, fences, groups and deletions can go back, and no answer says so

**Open.** Rank 142: After `recover`, values, fences, groups and deletions can go back, and no answer says so.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/recover-undoes-writes-in-silence.py).

**Cause.** Only the log has marks of a loss. The state has none.

**Test.** `make test-open BUGS=recover-undoes-writes-in-silence` expects the script to fail.
