# If every copy of a shard's checkpoint is lost, its older records can't be read, though the logs still have them

**Open.** Rank 111: If every copy of a shard's checkpoint is lost, its older records can't be read, though the logs still have them.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/lost-checkpoints-lose-sound-records.py).

**Cause.** Only the checkpoint knows the epochs of those records.

**Test.** `make test-open BUGS=lost-checkpoints-lose-sound-records` expects the script to fail.
