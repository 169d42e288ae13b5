# After a restore, a stream with no event left can begin again, and a read no longer says that a stream's start was trimmed

**Open.** Rank 151: After a restore, a stream with no event left can begin again, and a read no longer says that a stream's start was trimmed.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/restore-forgets-heads-and-trims.py).

**Cause.** A backup has no heads.

**Test.** `make test-open BUGS=restore-forgets-heads-and-trims` expects the script to fail.
