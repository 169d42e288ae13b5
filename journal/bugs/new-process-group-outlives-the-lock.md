# A lock's command outlives the lock if it makes a new process group while its supervisor is frozen or starved

**No fix.** Rank 411: A lock's command can outlive the lock, if it makes a new process group while its supervisor is frozen or starved. Fence its writes.

[An independent review](../reviews/of-what-no-system-can-do.md) agreed: no lock can stop a process on a machine where nothing of ours runs, which is what fences are for. [The guarantees](../../docs/guarantees.md#locks) state it.

**The limit.** A lock's command outlives the lock if it makes a new process group while its supervisor is frozen or starved. Fence its writes.

**How it showed.** An independent check of every promise showed it on real nodes, with what is now [this script](../../test/open/testdata/record/stated_new_process_group.py).

**Cause.** [The supervisor has never seen that group](group-unseen-by-a-starved-supervisor.md). That entry has the trials of a cgroup and of filters of system calls.

**A PID namespace was tried, and not kept.** The script's command ran under `unshare --pid --kill-child --mount-proc`. It then never ran beside the next holder in three runs, against 3 s without. But commands change with no fault at all:

- They can't signal or see any process outside. `kill -0` of a live one said "No such process", so a job that checks a pid file would take a running server for dead.
- Their own ids mean other processes outside: `$$` was 2.
- An ordinary user is refused, unless it takes a user namespace too. There root's files belonged to `nobody`, and the setuid `passwd -S` gave a wrong answer.

Nor does it close the hole. Its first process needs a CPU to end the others, and under starvation 2 of 3 runs in that entry were late.

**Why nothing is left.** With none of our processes running, the kernel signals only a process or a group that was named beforehand. A second supervisor can be frozen or killed with the first. So a new group must be prevented or confined, and each way of doing that breaks healthy commands.

**Test.** `make test-open BUGS=stated_new_process_group` wants the group that the supervisor knew ended in time, and the new one fenced.
