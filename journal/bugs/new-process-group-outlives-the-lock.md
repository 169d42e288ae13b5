# A lock's command outlives the lock if it makes a new process group while its supervisor is frozen or starved

**Open.** Rank 143: A lock's command outlives the lock if it makes a new process group while its supervisor is frozen or starved. Fence its writes.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/new-process-group-outlives-the-lock.py).

**Cause.** [The supervisor has never seen that group](group-unseen-by-a-starved-supervisor.md). A PID namespace has not been tried.

**Test.** `make test-open BUGS=new-process-group-outlives-the-lock` expects the script to fail.
