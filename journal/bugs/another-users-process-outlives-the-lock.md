# A lock's command outlives the lock if it becomes another user

**Open.** Rank 144: A lock's command outlives the lock if it becomes another user. Fence its writes.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/another-users-process-outlives-the-lock.py).

**Cause.** [No fix is possible](command-that-becomes-another-user.md) without root or a cgroup.

**Test.** `make test-open BUGS=another-users-process-outlives-the-lock` expects the script to fail.
